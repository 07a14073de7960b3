// What a client with a token can call, and what it learns about the application's code.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";

import { WebSocket } from "ws";

import { Cluster, runCommand, waitUntil } from "./cluster.ts";

const cluster = await Cluster.start("tests/applications/programs/exposure");
after(() => cluster.stop());
const [{ url }] = cluster.listLiveNodes();
const environment = { PINDB_URL: url, PINDB_TOKEN: cluster.getToken() };
const callToken = (await runCommand(["token", "create", "page", "--scope=call"], environment)).trim();

async function postJson(path: string, body: unknown, headers: Record<string, string>): Promise<string> {
  return (await fetch(`${url}/v1/${path}`, { method: "POST", headers, body: JSON.stringify(body) })).text();
}

test("only entities reach a private or protected method", async () => {
  const expected = { code: "unknown_method", outcome: "not_applied", message: /private or protected/ };
  await assert.rejects(cluster.callMethod("Account/other", "refund"), expected);
  await assert.rejects(cluster.callMethod("Room/a", "readSecret"), expected);
  assert.equal(await cluster.callMethod("Room/a", "readName"), "room");
  const headers = { Authorization: `Bearer ${callToken}`, "Pindb-Max-Staleness-Ms": "60000" };
  assert.match(await postJson("entities/Room/a/call/readSecret", [], headers), expected.message);
  assert.equal(await cluster.callMethod("Account/a", "refundTwice"), 1);
  await waitUntil(
    "the message has run",
    async () => (await cluster.callMethod("Account/other", "countRefunds")) === 2,
  );
});

test("a token that can only call gets an exception's fields without its stack trace", async () => {
  for (const token of [callToken, cluster.getToken()]) {
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    const callThrowingMethod = (): Promise<string> =>
      postJson("entities/Account/a/call/throwError", [], headers);
    const calls = [{ class: "Account", name: "a", method: "throwError" }];
    const socket = new WebSocket(`${url}/v1/entities/Account/a/websocket?refuse`, { headers });
    const [, refusal] = await once(socket, "unexpected-response");
    const bodies = [
      await text(refusal as IncomingMessage),
      await callThrowingMethod(),
      await postJson("batch", { calls }, headers),
    ];
    for (const body of bodies) {
      assert.match(body, /no seats.*SOLD_OUT/);
      assert.equal(body.includes("index.ts"), token !== callToken, body);
    }
  }
  const client = await cluster.openWebSocket("Account/a", "", {
    headers: { Authorization: `Bearer ${callToken}` },
  });
  client.socket.send("a");
  assert.deepEqual(await client.closure, [1011, "Error: no seats"]);
});
