// Hono, `ai`, `openai` and `agents` must give the same results on pindb and on workerd.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";
import { handleModelRequest } from "./model-server.ts";
import { handleStreamRequest } from "./stream-server.ts";
import { type Platform, startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/web-libraries");

const origin = await startHttpServer((request, response) =>
  (request.url?.startsWith("/v1/") ? handleModelRequest : handleStreamRequest)(request, response),
);
const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Counter", "Scenario"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

function compareOnBothPlatforms(name: string, observe: (platform: Platform) => Promise<unknown[]>): void {
  test(name, async () => {
    const expected = await observe(workerd);
    assert.ok(expected.length > 0);
    assert.deepEqual(await observe(pindb), expected);
  });
}

for (const name of await workerd.callMethod<string[]>("Scenario/list", "listScenarios"))
  compareOnBothPlatforms(name, (platform) =>
    platform.callMethod(`Scenario/${name}`, "runScenario", name, origin),
  );

compareOnBothPlatforms("an agent's methods, requests and schedules", async (platform) => {
  const observations = await platform.callMethod<unknown[]>("Scenario/agent", "useAgent", "a");
  await waitUntil(
    "the scheduled call has run",
    async () => (await platform.callMethod("Counter/a", "getCount")) === 5,
  );
  return observations;
});

compareOnBothPlatforms("an agent's WebSocket protocol", async (platform) => {
  const client = await platform.openWebSocket("Counter/b");
  const messages: unknown[] = [];
  for (const request of [
    { type: "rpc", id: "1", method: "add", args: [4] },
    { type: "rpc", id: "2", method: "countDown", args: [] },
    { type: "rpc", id: "3", method: "getCount", args: [] },
    "text",
  ]) {
    client.socket.send(JSON.stringify(request));
    do messages.push(await client.receiveMessage());
    while (!/"done":true|"success":false|^echo/.test(`${messages.at(-1)}`));
  }
  client.socket.terminate();
  return messages;
});
