// The module "pindb:runtime".

export { Entity, env } from "./classes.ts";
export { NonRetryableError } from "./errors.ts";
export { storage } from "./module-storage.ts";
