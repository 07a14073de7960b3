// Retries, routing and outcomes, against scripted HTTP/1.1 nodes without `/v1/routes`.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Client, type Entity } from "../src/index.ts";
import { decodeJson, encodeJson } from "../src/json.ts";

type Reply = (response: ServerResponse) => void;

interface ScriptedNode {
  url: string;
  requests: IncomingMessage[];
  entity: Entity;
  /** The owner in the responses to `GET {entity}/location`. */
  ownerUrl?: string;
}

const succeed: Reply = (response) => response.end('{"result": 7, "sequence": 1}');
const disconnect: Reply = (response) => response.destroy();
const stall: Reply = (response) => response.write("{");

function failWith(status: number, outcome: string): Reply {
  return (response) =>
    response.writeHead(status).end(JSON.stringify({ error: { code: "scripted", message: "", outcome } }));
}

/** Starts a node that sends `replies` in order, and then repeats the last. */
async function startNode(context: TestContext, ...replies: Reply[]): Promise<ScriptedNode> {
  const requests: IncomingMessage[] = [];
  const server = createServer((request, response) => {
    if (request.method === "POST")
      return replies[Math.min(requests.push(request), replies.length) - 1](response);
    if (!node.ownerUrl || !request.url?.endsWith("/location")) return response.writeHead(404).end();
    const partition = "default-0000000000000000-ffffffffffffffff";
    response.end(JSON.stringify({ url: node.ownerUrl, partition, epoch: 1 }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const entity = new Client({ urls: url, token: "token", urlsNeverRepeat: true }).getEntity(
    "Flight",
    "a/b ü?",
  );
  const node: ScriptedNode = { url, requests, entity };
  return node;
}

test("every attempt of a call has the same key", async (context) => {
  const { entity, requests } = await startNode(
    context,
    disconnect,
    stall,
    failWith(429, "not_applied"),
    succeed,
  );
  assert.equal(await entity.call("hold"), 7);
  await entity.call("hold");
  await entity.read("get");
  const keys = requests.map((request) => request.headers["idempotency-key"]);
  assert.deepEqual(
    keys.map((key) => keys.indexOf(key)),
    [0, 0, 0, 0, 4, 5],
  );
  assert.equal(keys[5], undefined);
  assert.equal(requests[0].url, "/v1/entities/Flight~base64url/YS9iIMO8Pw/call/hold");
});

test("a name that a proxy could change is in base64url, and a method's slash is announced", async (context) => {
  const { url, requests } = await startNode(context, succeed);
  const client = new Client({ urls: url, token: "token" });
  for (const name of [".", "..", "x/../y", "\\", "%2F", "/??>", "/>>>"]) {
    await client.getEntity("Flight", name).call("a/b");
    const path = `/v1/entities/Flight~base64url/${Buffer.from(name).toString("base64url")}/call/a%2Fb`;
    assert.deepEqual([requests.at(-1)?.url, requests.at(-1)?.headers["pindb-encoded-slash"]], [path, "true"]);
  }
  await client.getEntity("Flight", "... ü?").call("hold");
  assert.equal(requests.at(-1)?.url, "/v1/entities/Flight/...%20%C3%BC%3F/call/hold");
  assert.throws(() => client.getEntity("Flight", "/\ud800"), { kind: "invalid_request" });
});

test("the outcome covers all attempts", async (context) => {
  const cases: [Reply, string][] = [
    [failWith(503, "not_applied"), "not_applied"],
    [failWith(504, "unknown"), "unknown"],
    [disconnect, "unknown"],
    [(response) => response.writeHead(502).end("<html>"), "unknown"],
  ];
  for (const [firstReply, outcome] of cases) {
    const { entity } = await startNode(context, firstReply, failWith(422, "not_applied"));
    await assert.rejects(entity.call("hold"), { kind: "application", outcome, idempotencyKey: /-/ });
  }
});

test("no error resolves an earlier request with the caller's key", async (context) => {
  for (const [status, code, outcome] of [
    [429, "overloaded", "unknown"],
    [422, "application_error", "unknown"],
  ] as const) {
    const body = JSON.stringify({
      error: { code, message: "", outcome: "not_applied", retry_after_ms: 1e6 },
    });
    const { entity } = await startNode(context, (response) => response.writeHead(status).end(body));
    await assert.rejects(entity.callWithOptions("hold", [], { idempotencyKey: "a" }), { code, outcome });
    await assert.rejects(entity.call("hold"), { code, outcome: "not_applied" });
  }
});

test("calls go to the owner until it fails", async (context) => {
  const owner = await startNode(context, succeed, succeed, disconnect);
  const seed = await startNode(context, (response) =>
    succeed(response.setHeader("pindb-owner-url", owner.url)),
  );
  seed.ownerUrl = owner.url;
  while (owner.requests.length === 0 && seed.requests.length < 1000) await seed.entity.call("hold");
  const forwardedCount = seed.requests.length;
  for (let index = 0; index < 2; index++) await seed.entity.call("hold");
  assert.deepEqual([seed.requests.length, owner.requests.length], [forwardedCount + 1, 3]);
});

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
  await Promise.all(Array.from({ length: 200 }, () => entity.call("hold")));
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
  const results = Promise.all([entity.call("wait"), entity.call("release")]);
  await assert.rejects(entity.callWithOptions("hold", [], { timeoutMs: 10 }), {
    code: "client_overloaded",
    outcome: "not_applied",
  });
  assert.deepEqual(await results, [7, 7]);
  assert.equal(requests.length, 3);
});

test("values and names that would change are refused before they are sent", async (context) => {
  const { entity, requests } = await startNode(context, succeed);
  const expected = { kind: "invalid_request", outcome: "not_applied" };
  await assert.rejects(entity.call("hold", new Set()), expected);
  await assert.rejects(entity.executeSql({ sql: "SELECT ?", params: [NaN] }), expected);
  for (const method of ["", "..", "\ud800"]) await assert.rejects(entity.call(method), expected);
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

test("no probe precedes a copy to the only URL", async (context) => {
  const { url } = await startNode(context, stall, succeed);
  let probeCount = 0;
  const countProbes: typeof fetch = (input, init) => {
    if (input === `${url}/v1/`) probeCount++;
    return fetch(input, init);
  };
  const client = new Client({ urls: url, token: "token", fetch: countProbes, attemptTimeoutMs: 100 });
  assert.equal(await client.getEntity("Flight", "a").call("hold"), 7);
  assert.equal(probeCount, 1);
});

test("no copy is sent while a response arrives", async (context) => {
  const { url, requests } = await startNode(context, (response) => {
    const bytes = [...Buffer.from(`{"result": "${"ü".repeat(50)}"}`)];
    const timer = setInterval(() => {
      if (bytes.length > 0) return void response.write(Buffer.from(bytes.splice(0, 1)));
      clearInterval(timer);
      response.end();
    }, 20);
  });
  const client = new Client({ urls: url, token: "token", attemptTimeoutMs: 1000 });
  assert.equal(await client.getEntity("Flight", "a").read("get"), "ü".repeat(50));
  assert.equal(requests.length, 1);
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

test("a refused time corrects later keys, and replaces a key that has not run", async (context) => {
  const error = { code: "clock_skew", message: "", outcome: "not_applied", cluster_time_ms: 1e12 };
  const refuseTime: Reply = (response) => response.writeHead(400).end(JSON.stringify({ error }));
  for (const firstOutcome of ["not_applied", "unknown"]) {
    const node = await startNode(context, failWith(503, firstOutcome), refuseTime, succeed);
    if (firstOutcome === "not_applied") await node.entity.call("hold");
    else await assert.rejects(node.entity.call("hold"), { code: "clock_skew", outcome: "unknown" });
    await node.entity.call("hold");
    assert.deepEqual(
      node.requests.map(({ headers }) => /^pindb:10000000\d{5}:./.test(String(headers["idempotency-key"]))),
      firstOutcome === "not_applied" ? [false, false, true, true] : [false, false, true],
    );
  }
});
