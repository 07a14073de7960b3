// Streams, bodies and streamed `fetch` must give the same results on pindb and on workerd.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { Cluster } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";
import { handleStreamRequest } from "./stream-server.ts";
import { startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/web-apis");

const origin = await startHttpServer(handleStreamRequest);
const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Scenario"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

for (const name of await workerd.callMethod<string[]>("Scenario/list", "listScenarios"))
  test(name, async () => {
    const expected = await workerd.callMethod<unknown[]>(`Scenario/${name}`, "runScenario", name, origin);
    assert.ok(expected.length > 0);
    assert.deepEqual(await pindb.callMethod(`Scenario/${name}`, "runScenario", name, origin), expected);
  });

test("a failure of a response's stream fails the body, and rolls back an Entity's turn", async (context) => {
  const cluster = await Cluster.start(join(import.meta.dirname, "programs/failing-streams"));
  context.after(() => cluster.stop());
  for (const [className, count] of Object.entries({ Shared: 1, PerCall: 1, Durable: 2 }))
    assert.deepEqual(await cluster.callMethod("Reader/a", "read", className), ["fails", count], className);
});
