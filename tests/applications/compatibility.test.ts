// The same Durable Objects program must give the same results on pindb and on workerd.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.ts";
import { type Platform, startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/compatibility");

const workerd = await startWorkerd(PROGRAM_DIRECTORY, [
  "Scenario",
  "Account",
  "Peer",
  "Plain",
  "Room",
  "Tracer",
]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
const scenarioNames = await workerd.callMethod<string[]>("Scenario/list", "listScenarios");
after(() => Promise.all([workerd.stop(), pindb.stop()]));

function compareOnBothPlatforms(name: string, observe: (platform: Platform) => Promise<unknown[]>): void {
  test(name, async () => {
    const expected = await observe(workerd);
    assert.ok(expected.length > 0);
    assert.deepEqual(await observe(pindb), expected);
  });
}

for (const name of scenarioNames) {
  compareOnBothPlatforms(name, (platform) => platform.callMethod(`Scenario/${name}`, "runScenario", name));
}

compareOnBothPlatforms("a failed alarm is retried", async (platform) => {
  await platform.callMethod("Peer/alarm", "scheduleAlarm");
  return waitUntil("the alarm succeeds", () =>
    platform.callMethod<unknown[] | null>("Peer/alarm", "readValue", "alarm"),
  );
});

for (const mode of ["hibernation", "listeners"]) {
  compareOnBothPlatforms(`WebSockets with ${mode}`, async (platform) => {
    const entity = `Room/${mode}`;
    const watcher = await platform.openWebSocket(entity, "?user=watcher&mode=hibernation");
    const observations: unknown[] = [await watcher.receiveMessage()];
    const client = await platform.openWebSocket(entity, `?user=ada&mode=${mode}`);
    observations.push(await client.receiveMessage());
    for (const message of ["héllo", Uint8Array.of(0, 255), "ping"]) {
      client.socket.send(message);
      observations.push(await client.receiveMessage());
    }
    client.socket.close(4001, "leaving");
    observations.push(await watcher.receiveMessage());
    watcher.socket.send("close");
    observations.push(await watcher.closure);
    await assert.rejects(platform.openWebSocket(entity), /Unexpected server response: 4/);
    return observations;
  });
}

for (const mode of ["hibernation", "listeners"]) {
  for (const ending of ["close", "no code", "client", "other code", "disconnect"]) {
    compareOnBothPlatforms(`order of WebSocket events with ${mode}, ended by ${ending}`, async (platform) => {
      const entity = `Tracer/${mode}-${ending.replace(" ", "-")}`;
      const options = { protocols: ["v1", "v2"], headers: { Host: "seats.test", Cookie: "user=ada" } };
      const other = await platform.openWebSocket(entity, "?mode=hibernation&tag=other", options);
      const client = await platform.openWebSocket(entity, `?mode=${mode}&tag=b&tag=a&tag=b`, options);
      for (const messages of [["ping"], ["slow", "fast"], ["throw", "x".repeat(1_100_000)]]) {
        for (const message of messages) client.socket.send(message);
        for (const message of messages) if (message !== "throw") await client.receiveMessage();
      }
      if (ending === "client") client.socket.close(4001, "by the client");
      else if (ending === "other code") client.socket.close(4002, "by the client");
      else if (ending === "disconnect") client.socket.terminate();
      else client.socket.send(ending);
      const events = await waitUntil("the close handler has run", async () => {
        const events = await platform.callMethod<string[]>(entity, "listEvents");
        return events.at(-1)?.startsWith('["closed"') ? events : undefined;
      });
      other.socket.terminate();
      return [...events, client.socket.protocol, client.headers["set-cookie"], await client.closure];
    });
  }
}

compareOnBothPlatforms("a WebSocket handler is stopped at the event timeout", async (platform) => {
  const client = await platform.openWebSocket("Tracer/timeout", "?mode=hibernation", { protocols: ["v2"] });
  client.socket.send("limit");
  await client.receiveMessage();
  const lateMessages: unknown[] = [];
  client.socket.on("message", (message) => lateMessages.push(message));
  client.socket.send("stall");
  await new Promise((resolve) => setTimeout(resolve, 2000));
  client.socket.terminate();
  return [lateMessages];
});

compareOnBothPlatforms("a refused WebSocket gets the handler's status", async (platform) => [
  await platform.openWebSocket("Tracer/refusal", "?refuse").catch(String),
]);
