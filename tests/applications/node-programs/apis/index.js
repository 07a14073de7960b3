import { DurableObject } from "cloudflare:workers";

import { runScenario } from "./scenarios.ts";

export class Scenario extends DurableObject {
  run(name, input) {
    return runScenario(name, input);
  }
}
