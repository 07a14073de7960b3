// Unchanged npm packages, on both pindb and workerd. Each scenario returns a list of observations.

import { getAgentByName } from "agents";
import { DurableObject } from "cloudflare:workers";

import * as honoScenarios from "./hono.ts";
import * as modelScenarios from "./language-models.ts";
import type { Counter } from "./agent.ts";

export { Counter } from "./agent.ts";

const scenarios: Record<string, (origin: string) => Promise<unknown[]>> = {
  ...honoScenarios,
  ...modelScenarios,
};

export class Scenario extends DurableObject<{ COUNTER: never }> {
  listScenarios(): string[] {
    return Object.keys(scenarios);
  }

  /** `origin` is that of the test's HTTP server. */
  runScenario(name: string, origin: string): Promise<unknown[]> {
    return scenarios[name](origin);
  }

  async useAgent(name: string): Promise<unknown[]> {
    const agent = (await getAgentByName(this.env.COUNTER, name)) as unknown as DurableObjectStub<Counter>;
    const count = await agent.add(2);
    const response = await agent.fetch("http://a.test/count");
    return [count, await response.text(), await agent.addLater(3)];
  }
}
