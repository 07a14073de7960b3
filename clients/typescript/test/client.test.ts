// What only this client has. `clients/conformance` covers what all clients share.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Client, type Entity } from "../src/index.ts";
import { decodeJson, encodeJson } from "../src/json.ts";
import { RouteTable } from "../src/route-table.ts";

type Reply = (response: ServerResponse) => void;

interface ScriptedNode {
  url: string;
  requests: IncomingMessage[];
  entity: Entity;
}

const succeed: Reply = (response) => response.end('{"result": 7, "results": [], "sequence": 1}');

/** Starts a node that sends `replies` in order, and then repeats the last. */
async function startNode(context: TestContext, ...replies: Reply[]): Promise<ScriptedNode> {
  const requests: IncomingMessage[] = [];
  const server = createServer((request, response) => {
    if (request.method === "POST")
      return replies[Math.min(requests.push(request), replies.length) - 1](response);
    response.writeHead(404).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const entity = new Client({ urls: url, token: "token", urlsNeverRepeat: true }).getEntity(
    "Flight",
    "a/b ü?",
  );
  return { url, requests, entity };
}

test("a custom fetch sends every call", async (context) => {
  const { url, requests } = await startNode(context, succeed);
  const fetchWithHeader: typeof fetch = (input, init) =>
    fetch(input, { ...init, headers: { ...init?.headers, "x-custom": "yes" } });
  await new Client({ urls: url, token: "token", fetch: fetchWithHeader })
    .getEntity("Flight", "a")
    .call("hold");
  assert.equal(requests[0].headers["x-custom"], "yes");
});

test("a burst reuses a few connections", async (context) => {
  const { url, requests } = await startNode(context, succeed);
  const entity = new Client({ urls: url, token: "token", maxConcurrentAttempts: 2 }).getEntity("Flight", "a");
  await Promise.all(Array.from({ length: 200 }, () => entity.executeSql("SELECT 1")));
  assert.ok(new Set(requests.map((request) => request.socket)).size < 50);
});

test("a slow call delays the others for a limited time", async (context) => {
  const responses: ServerResponse[] = [];
  const { url, requests } = await startNode(
    context,
    succeed,
    (response) => responses.push(response),
    (response) => [...responses.splice(0), response].forEach(succeed),
  );
  const config = { urls: url, token: "token", maxConcurrentAttempts: 1, attemptTimeoutMs: 30_000 };
  const entity = new Client(config).getEntity("Flight", "a");
  await entity.call("connect");
  // Calls would share a batch.
  const results = Promise.all([entity.executeSql("wait"), entity.executeSql("release")]);
  await assert.rejects(entity.callWithOptions("hold", [], { timeoutMs: 10 }), {
    code: "client_overloaded",
    outcome: "not_applied",
  });
  assert.deepEqual(await results, [[], []]);
  assert.equal(requests.length, 3);
});

test("values and names that would change are refused before they are sent", async (context) => {
  const { url, entity, requests } = await startNode(context, succeed);
  const expected = { kind: "invalid_request", outcome: "not_applied" };
  await assert.rejects(entity.call("hold", new Set()), expected);
  await assert.rejects(entity.executeSql({ sql: "SELECT ?", params: [NaN] }), expected);
  for (const method of ["", "..", "\ud800"]) await assert.rejects(entity.call(method), expected);
  assert.throws(() => new Client({ urls: url, token: "token" }).getEntity("Flight", "/\ud800"), expected);
  assert.equal(requests.length, 0);
});

test("a misspelled option is refused before anything is sent", async (context) => {
  const { url, entity, requests } = await startNode(context, succeed);
  const expected = { kind: "invalid_request", message: /unknown option "misspelled"/ };
  const [config, options] = [{ urls: url, token: "token" }, { misspelled: 1 } as object];
  const client = new Client(config);
  assert.throws(() => new Client({ ...config, ...options }), expected);
  await assert.rejects(entity.callWithOptions("hold", [], options), expected);
  await assert.rejects(entity.executeSqlWithOptions(["SELECT 1"], options), expected);
  await assert.rejects(client.listEntities(options).next(), expected);
  await assert.rejects(client.followChanges(options).next(), expected);
  await assert.rejects(client.queryEntities({ className: "Flight", sql: "", ...options }).next(), expected);
  assert.equal(requests.length, 0);
});

test("JSON keeps blobs, large integers and every key", () => {
  const text = '[{"$base64":"AP8="},9007199254740993,1.5,{"__proto__":{"isAdmin":true}}]';
  const values = [
    new Uint8Array([0, 255]),
    9007199254740993n,
    1.5,
    JSON.parse('{"__proto__":{"isAdmin":true}}'),
  ];
  assert.deepEqual(decodeJson(text), values);
  assert.equal(encodeJson(values), text);
  assert.equal(encodeJson([2 ** 53 - 1, -(2 ** 53)]), "[9007199254740991,-9.007199254740992e+15]");
  assert.equal(encodeJson([{ data: Buffer.from([0, 255]) }]), '[{"data":{"$base64":"AP8="}}]');
});

test("JSON keeps non-finite numbers, and values that only resemble tagged ones", () => {
  assert.equal(encodeJson([-Infinity, NaN]), '[{"$float":"-Infinity"},{"$float":"NaN"}]');
  const values = [
    [Infinity, -Infinity, NaN, 1 / 3, 2 ** 60, -(10n ** 30n)],
    [{ $base64: "AA" }, { $float: "1" }, { $base64: "AA==".repeat(20_000) }],
    ['"12345678901234567890\\', 12345678901234567890n, new Uint8Array(100_000).fill(7)],
  ];
  assert.deepEqual(decodeJson(encodeJson(values) ?? ""), values);
});

test("a large text or blob is decoded in a small heap", () => {
  const program = `
    import { decodeJson } from ${JSON.stringify(new URL("../src/json.ts", import.meta.url))};
    const text = JSON.stringify("1".repeat(16e6));
    const values = decodeJson(\`[\${text},{"$base64":\${text}},\${1 / 3}]\`);
    process.stdout.write(String(values[0].length + values[1].length));`;
  const options = ["--max-old-space-size=256", "--import=tsx", "--input-type=module", "--eval", program];
  assert.equal(Number(execFileSync(process.execPath, options)), 28e6);
});

test("a name lookup may take longer than the connect timeout", async (context) => {
  const { url } = await startNode(context, succeed);
  const { lookup } = dns;
  context.mock.method(dns, "lookup", (_host: string, options: dns.LookupOptions, callback: () => void) =>
    setTimeout(() => lookup("127.0.0.1", options, callback), 3200),
  );
  const client = new Client({
    urls: url.replace("127.0.0.1", "localhost"),
    token: "token",
    timeoutMs: 90_000,
  });
  assert.equal(await client.getEntity("Flight", "a").call("hold"), 7);
});

test("a probe through fetch has more time after a timeout", async () => {
  const fetchAfterLookup: typeof fetch = (_url, options) =>
    new Promise((resolve, reject) => {
      options?.signal?.addEventListener("abort", () => reject(new Error("aborted")));
      setTimeout(() => resolve(Response.json({ result: 7, sequence: 1 })), options?.method ? 0 : 3200);
    });
  const client = new Client({ urls: "http://localhost", token: "token", fetch: fetchAfterLookup });
  assert.equal(await client.getEntity("Flight", "a").call("hold"), 7);
});

test("a repaired route replaces its part of a split partition", () => {
  const table = new RouteTable();
  table.insertRoute({ firstHash: "4000000000000000", epoch: 2, nextLookupTime: 0 }, "7fffffffffffffff");
  table.insertRoute({ firstHash: "4000000000000000", epoch: 1, nextLookupTime: 0 }, "ffffffffffffffff");
  const hashes = ["3fffffffffffffff", "4000000000000000", "7fffffffffffffff", "8000000000000000"];
  assert.deepEqual(
    hashes.map((hash) => table.getRoute(hash).epoch),
    [0, 2, 2, 0],
  );
});

test("a name that is not a string is refused", async () => {
  const client = new Client({ urls: "http://127.0.0.1:1", token: "token" });
  for (const name of [undefined, null, 7, {}, ["a/b"]] as unknown as string[]) {
    assert.throws(() => client.getEntity("Flight", name), /must be a string/);
    assert.throws(() => client.getEntity(name, "a"), /must be a string/);
    await assert.rejects(client.getEntity("Flight", "a").call(name), /must be a string/);
  }
});
