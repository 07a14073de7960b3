// The module "pindb:runtime".

export { Entity, env } from "./classes.ts";
export { storage } from "./module-storage.ts";
