// The module "pindb:runtime".

export { Entity, env } from "./classes.ts";
