// The module "cloudflare:workers". Only Durable Objects and the default entrypoint run. The other classes exist so that a module that
// declares subclasses of them loads.

import { addBackgroundWork } from "./session.ts";
import { rejectFeature, defineTag } from "./web-idl.ts";

export { DurableObject, env, namespaces as exports } from "./classes.ts";

export class WorkerEntrypoint {
  ctx: unknown;
  env: unknown;

  constructor(ctx: unknown, env: unknown) {
    this.ctx = ctx;
    this.env = env;
  }
}

export class WorkflowEntrypoint extends WorkerEntrypoint {}

// eslint-disable-next-line @typescript-eslint/no-extraneous-class -- Applications add the members.
export class RpcTarget {}

// An instance works within its entity. The tag makes a call that passes one throw.
defineTag(RpcTarget);

function createUnsupportedFunction(name: string): () => never {
  return function () {
    return rejectFeature(name);
  };
}

export const [RpcPromise, RpcProperty, RpcStub, ServiceStub] = [
  "RpcPromise",
  "RpcProperty",
  "RpcStub",
  "ServiceStub",
].map(createUnsupportedFunction);
export const [abortIsolate, withEnv, withEnvAndExports, withExports] = [
  "abortIsolate",
  "withEnv",
  "withEnvAndExports",
  "withExports",
].map(createUnsupportedFunction);

/** Packages test for these before they use them. */
export const [cache, tracing] = [undefined, undefined];

export const restore = Symbol("cloudflare:workers:restore");

export function waitUntil(promise: unknown): void {
  addBackgroundWork(promise);
}
