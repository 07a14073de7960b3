// Code that runs alike on Node.js, workerd and pindb.

import * as buffer from "./buffer.ts";
import * as modules from "./modules.ts";
import * as nodeCrypto from "./node-crypto.ts";
import * as streams from "./streams.ts";
import * as webCrypto from "./web-crypto.ts";

const SCENARIOS = { ...buffer, ...modules, ...nodeCrypto, ...streams, ...webCrypto };

export type ScenarioName = keyof typeof SCENARIOS;

export function runScenario(name: ScenarioName, input?: unknown): Promise<object> {
  return SCENARIOS[name](input as never);
}
