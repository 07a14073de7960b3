// The module "cloudflare:workers".

export { DurableObject, env } from "./classes.ts";
