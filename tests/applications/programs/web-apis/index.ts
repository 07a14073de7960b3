// A program for both pindb and workerd. Each scenario returns a list of observations.

import { DurableObject } from "cloudflare:workers";

import { describeValue } from "../compatibility/observation.ts";
import * as bodyScenarios from "./bodies.ts";
import * as fetchScenarios from "./fetch.ts";
import * as globalScenarios from "./globals.ts";
import * as streamScenarios from "./streams.ts";

const scenarios: Record<string, (origin: string) => unknown[] | Promise<unknown[]>> = {
  ...streamScenarios,
  ...bodyScenarios,
  ...fetchScenarios,
  ...globalScenarios,
};

export class Scenario extends DurableObject {
  listScenarios(): string[] {
    return Object.keys(scenarios);
  }

  /** `origin` is that of the test's HTTP server. */
  async runScenario(name: string, origin: string): Promise<unknown> {
    return describeValue(await scenarios[name](origin));
  }
}
