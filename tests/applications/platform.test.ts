// The application platform on a real cluster, across failovers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, waitUntil } from "./cluster.ts";

const EMPTY_ACCOUNT = [[], null, []];

const cluster = await Cluster.start("tests/applications/programs/platform");
after(() => cluster.stop());

/** Starts an HTTP server for the length of one test. */
async function startServer(
  context: TestContext,
  listener: RequestListener,
): Promise<{ url: string; requestCount: number }> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const handle = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, requestCount: 0 };
  server.on("request", () => handle.requestCount++);
  return handle;
}

test("SQL, key-value and Drizzle data stay exact through a failover and an entity call", async () => {
  const values = '[9223372036854775807,-9007199254740993,0.1,"é😀",{"$base64":"AP8="}]';
  await cluster.sendRequest("Account/exact/call/storeValues", values);
  await cluster.failOver("Account/exact");
  const response = await cluster.sendRequest("Account/reader/call/readValuesOf", '["exact"]');
  assert.ok(response.includes(`[${values},${values},[{"body":"5 values"}]]`), response);
});

test("deleteAll survives a failover", async () => {
  await cluster.callMethod("Account/deleted", "storeValues", 1);
  await cluster.callMethod("Account/deleted", "deleteAccount");
  await cluster.failOver("Account/deleted");
  assert.deepEqual(await cluster.callMethod("Account/deleted", "readValues"), EMPTY_ACCOUNT);
});

test("variables reach env, and console reaches the log", async () => {
  assert.match(
    await cluster.sendRequest("Account/env/call/readVariables", "[]"),
    /\["EUR",{"maxId":9223372036854775807}]/,
  );
  await waitUntil("the message is logged", () => cluster.readLogs().includes("currency is EUR {id: 1n}"));
});

test("lifecycle and inherited methods cannot be called", async () => {
  for (const method of ["alarm", "constructor", "toString", "ctx", "__proto__"]) {
    await assert.rejects(cluster.callMethod("Account/methods", method), { status: 404 });
  }
});

test("endless entity calls hit the depth limit", async () => {
  await assert.rejects(cluster.callMethod("Account/depth", "recurse", 0), {
    status: 422,
    message: /call depth/,
  });
});

test("fetch sends a request, follows redirects and can be aborted", async (context) => {
  const { url } = await startServer(context, async (request, response) => {
    const body = `${request.method} ${request.headers["x-name"]} ${await text(request)}`;
    if (request.url === "/old") response.writeHead(307, { Location: "/new" }).end();
    if (request.url === "/new") response.writeHead(201, { "X-Reply": "yes" }).end(body);
    if (request.url === "/reset") response.destroy();
  });
  const post = (path: string, timeoutMs = 60_000): Promise<unknown> =>
    cluster.callMethod("Account/fetch", "storeAndPost", url + path, timeoutMs);
  assert.deepEqual(await post("/old"), [201, true, "yes", "POST ada é"]);
  await assert.rejects(post("/reset"), { message: /^TypeError: fetch failed/, outcome: "unknown" });
  await assert.rejects(post("/silent", 50), { message: /^TimeoutError/, outcome: "unknown" });
});

test("fetch waits for a quorum, and never leaves a transaction that was rolled back", async (context) => {
  const server = await startServer(context, (_request, response) => response.end());
  await assert.rejects(cluster.callMethod("Account/gate", "postAndThrow", server.url), {
    message: /failure\n +at postAndThrow \(index\.ts:\d+/,
  });
  assert.deepEqual(await cluster.callMethod("Account/gate", "readValues"), EMPTY_ACCOUNT);

  const setAllFaults = (faults: object): Promise<unknown> =>
    Promise.all(cluster.listLiveNodes().map((node) => cluster.setNodeFaults(node, faults)));
  await setAllFaults({ fsync_delay_ms: 300 });
  const startTime = performance.now();
  const call = cluster.callMethod("Account/gate", "storeAndPost", server.url);
  await waitUntil("the request arrives", () => server.requestCount > 0);
  assert.ok(performance.now() - startTime >= 300, "the request left before any relay had synced");
  await setAllFaults({});
  await call;
  assert.equal(server.requestCount, 1);
});

test("an async call that a failover cuts short is not run again", async (context) => {
  const server = await startServer(context, () => undefined);
  const call = assert.rejects(cluster.callMethod("Account/interrupted", "storeAndPost", server.url), {
    code: "call_interrupted",
  });
  await waitUntil("the request arrives", () => server.requestCount > 0);
  await cluster.failOver("Account/interrupted");
  await call;
  assert.deepEqual((await cluster.callMethod<unknown[]>("Account/interrupted", "readValues"))[0], ["before"]);
  assert.equal(server.requestCount, 1);
});

test("an alarm fires on the next owner without any client", async (context) => {
  let status = 503;
  let successCount = 0;
  const { url } = await startServer(context, (_request, response) => {
    successCount += Number(status === 200);
    response.writeHead(status).end();
  });
  await cluster.callMethod("Account/alarm", "scheduleCallback", url, 500);
  const { owner } = await cluster.locateEntity("Account/alarm");
  await cluster.destroyNode(owner);
  // A request of the dead owner may still be in the socket's buffer.
  await sleep(100);
  status = 200;
  await waitUntil("the alarm fires", () => successCount > 0);
  await cluster.restartNode(owner);
});

test("a WebSocket whose listeners were lost with their instance is told to reconnect", async () => {
  const client = await cluster.openWebSocket("Account/listeners");
  await assert.rejects(cluster.callMethod("Account/listeners", "discardInstance"), /abort/);
  client.socket.send("hello");
  assert.equal((await client.closure)[0], 1012);
});

test("an exception's fields reach a client, also in the stored result of a retry", async () => {
  const expected = {
    code: "application_error",
    message: /^RangeError: no seats(\n {4}at .*)+$/,
    outcome: "unknown",
    exception: {
      name: "RangeError",
      message: "no seats",
      cause: { name: "Error", message: "full", code: 7 },
      code: "SOLD_OUT",
      outcome: "not_applied",
      seats: [1],
    },
  };
  for (let attempt = 0; attempt < 2; attempt++)
    await assert.rejects(cluster.sendRequest("Account/fields/call/throwAfterCommit", "[]", "key"), expected);
});

test("a calling Entity gets the exception's code, but pindb's outcome", async () => {
  const inspectFailure = (method: string): Promise<unknown> =>
    cluster.callMethod("Account/caller", "inspectFailure", method);
  assert.deepEqual(await inspectFailure("throwAfterCommit"), ["SOLD_OUT", "unknown", false, 7]);
  assert.deepEqual(await inspectFailure("discardInstance"), [
    "application_error",
    "not_applied",
    false,
    null,
  ]);
});

test("a token among the subprotocols does not reach the entity", async () => {
  const client = await cluster.openWebSocket("Account/protocols", "", {
    protocols: ["pindb", "bearer.secret", "v1"],
  });
  client.socket.close();
  assert.deepEqual([client.socket.protocol, client.headers["x-offered"]], ["pindb", "v1"]);
});
