// A program for both pindb and workerd. Each scenario returns a list of observations.

import { DurableObject } from "cloudflare:workers";

import * as eventScenarios from "./events.ts";
import * as instanceScenarios from "./instances.ts";
import * as libraryScenarios from "./libraries.ts";
import { describeValue } from "./observation.ts";
import { limitClauses } from "./limit-clauses.ts";
import * as storageScenarios from "./storage.ts";
import * as stubScenarios from "./stubs.ts";
import * as webScenarios from "./web.ts";
import type { Env } from "./peer.ts";

export { Account } from "./account.ts";
export { Peer, Plain } from "./peer.ts";
export { Probe } from "./probe.ts";
export { Room } from "./room.ts";
export { Tracer } from "./tracer.ts";

const scenarios: Record<string, (ctx: DurableObjectState, env: Env) => unknown[] | Promise<unknown[]>> = {
  ...storageScenarios,
  limitClauses,
  ...stubScenarios,
  ...eventScenarios,
  ...instanceScenarios,
  ...webScenarios,
  ...libraryScenarios,
};

export class Scenario extends DurableObject<Env> {
  listScenarios(): string[] {
    return Object.keys(scenarios);
  }

  async runScenario(name: string): Promise<unknown> {
    return describeValue(await scenarios[name](this.ctx, this.env));
  }
}
