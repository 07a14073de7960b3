// The default export behind the public listener. Where workerd has the behavior too, both must give the same results.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import { connect as connectHttp2, type IncomingHttpHeaders } from "node:http2";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, connectWebSocket, waitUntil } from "./cluster.ts";
import { startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/worker");
const MAX_REQUEST_COUNT = 64;

// Each restart of a node adds a listener.
process.setMaxListeners(20);

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Room"], 'export { default } from "./index.ts";');
const pindb = await Cluster.start(
  PROGRAM_DIRECTORY,
  `--set=http.public_max_requests=${MAX_REQUEST_COUNT}`,
  "--set=http.public_max_body_mib=8",
  "--set=host.max_turn_cpu_ms=2000",
);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

/** Returns the public URLs of the owner of the room `name`, and of another node. */
async function locateRoom(name: string): Promise<[ownerUrl: string, otherUrl: string]> {
  const { owner } = await pindb.locateEntity(`Room/${name}`);
  return [
    owner.public_url,
    pindb.listLiveNodes().find((node) => node !== owner)?.public_url ?? assert.fail(),
  ];
}

async function callRoom(url: string, path: string, value: unknown = null, headers = {}): Promise<unknown> {
  return (
    await fetch(`${url}/call/${path}`, { method: "POST", body: JSON.stringify(value), headers })
  ).json();
}

function waitForValues(url: string, name: string, count: number): Promise<unknown[]> {
  return waitUntil(`${name} has ${count} values`, async () => {
    const values = (await callRoom(url, `${name}/list`)) as unknown[];
    return values.length >= count ? values : undefined;
  });
}

async function openReader(url: string): Promise<ReadableStreamDefaultReader<Uint8Array>> {
  return (await fetch(url)).body?.getReader() ?? assert.fail("the response has no body");
}

async function readChunk(reader: ReadableStreamDefaultReader<Uint8Array>): Promise<string> {
  return new TextDecoder().decode((await reader.read()).value);
}

async function describeResponse(url: string, options?: RequestInit): Promise<unknown> {
  const response = await fetch(url, { redirect: "manual", ...options });
  const headers = [...response.headers].filter(([name]) =>
    /^(x-|set-cookie|location|content-type)/.test(name),
  );
  const body = Buffer.from(await response.arrayBuffer());
  const content = body.length < 1000 ? String(body) : createHash("sha256").update(body).digest("hex");
  return [response.status, response.statusText, headers, content];
}

let roomCount = 0;

/** `observe` gets a public URL and a new room. On pindb it runs on the room's owner, and on another node. */
function compareWithWorkerd(name: string, observe: (url: string, room: string) => Promise<unknown[]>): void {
  test(name, async () => {
    for (const index of [0, 1]) {
      const room = `room-${++roomCount}`;
      const expected = await observe(workerd.url, room);
      assert.ok(expected.length > 0);
      assert.deepEqual(await observe((await locateRoom(room))[index], room), expected);
    }
  });
}

compareWithWorkerd("requests and responses", (url, room) => {
  const headers = { "X-User": "ada", Cookie: "a=1; b=2" };
  const requests: [string, RequestInit?][] = [
    ["/describe?a=%20b&c", { headers }],
    ["/describe", { method: "PUT", body: "héllo" }],
    ["/describe", { method: "DELETE" }],
    [`/room/${room}/describe?a`, { method: "POST", body: "héllo", headers }],
    [`/room/${room}/refuse`],
    ["/headers"],
    ["/headers", { method: "HEAD" }],
    ...["/empty", "/redirect", "/chunks", "/events", "/v1/deployments", "/metrics"].map((path): [string] => [
      path,
    ]),
  ];
  return Promise.all(requests.map(([path, options]) => describeResponse(url + path, options)));
});

compareWithWorkerd("a failure gives 500 and reveals nothing", (url) =>
  Promise.all(
    ["/throw", "/nothing", "/immutable"].map(async (path) => {
      const response = await fetch(url + path);
      return [response.status, await response.text()];
    }),
  ),
);

compareWithWorkerd("calls, exceptions and waitUntil", async (url, room) => [
  await callRoom(url, `${room}/append`, { seat: 1 }),
  await callRoom(url, `${room}/fail`),
  await describeResponse(`${url}/later/${room}`),
  await waitForValues(url, room, 2),
]);

const LARGE_BODY = randomBytes(3 << 20);

compareWithWorkerd("large bodies stream in both directions", async (url, room) => {
  const paths = ["/echo", `/room/${room}/echo`, `/room/${room}/reencode`, `/transform/${room}/reencode`];
  const results = [await describeResponse(`${url}/room/${room}/chunks?count=50`)];
  for (const path of paths)
    results.push(await describeResponse(url + path, { method: "POST", body: LARGE_BODY }));
  return results;
});

compareWithWorkerd(
  "an entity's stream delivers each chunk before its end, and then its error",
  async (url, room) => {
    const reader = await openReader(`${url}/room/${room}/events`);
    const chunks = [await readChunk(reader)];
    for (const value of ["a", "b"]) {
      await callRoom(url, `${room}/publish`, value);
      chunks.push(await readChunk(reader));
    }
    await callRoom(url, `${room}/breakStream`);
    await assert.rejects(reader.read());
    return chunks;
  },
);

for (const route of ["/socket", "/room/ROOM/socket", "/proxy/ROOM/socket"]) {
  compareWithWorkerd(`a WebSocket to ${route}`, async (url, room) => {
    const client = await connectWebSocket(url + route.replace("ROOM", room), {
      headers: { "X-User": "ada" },
    });
    const observations: unknown[] = [client.headers["x-room"], await client.receiveMessage()];
    const messages = ["héllo", Uint8Array.of(0, 255), "x".repeat(300_000), ...Array.from("abcdefghij")];
    for (const message of [...messages, "bye"]) client.socket.send(message);
    while (observations.length < messages.length + 2) observations.push(await client.receiveMessage());
    return [...observations, await client.closure];
  });
}

compareWithWorkerd("an entity sees a client's close frame, and can refuse a WebSocket", async (url, room) => {
  const client = await connectWebSocket(`${url}/room/${room}/socket`);
  client.socket.close(4002, "leaving");
  const refusal = await connectWebSocket(`${url}/room/${room}/refuse`).catch(String);
  return [await client.closure, await waitForValues(url, room, 1), refusal];
});

test("an exception is logged, and the next request is served after a handler has hung or spun", async () => {
  const [url] = await locateRoom("a");
  assert.equal((await fetch(`${url}/throw`)).status, 500);
  await waitUntil("the exception is logged", () => /hunter2.*index\.ts/s.test(pindb.readLogs()));
  assert.equal((await fetch(`${url}/hang`)).status, 500);
  const spin = fetch(`${url}/spin`);
  assert.deepEqual(await pindb.callMethod("Room/a", "append", 1), [1]);
  assert.equal((await spin).status, 500);
  assert.equal((await fetch(`${url}/empty`)).status, 204);
});

test("a response that HTTP cannot carry gives 500, and the node keeps running", async () => {
  const [url] = await locateRoom("a");
  for (const path of ["/many-headers", ...[0, 101, 199, 600, 999, 1000].map((status) => `/status?${status}`)])
    assert.equal((await fetch(url + path, { method: "HEAD" })).status, 500, path);
  assert.equal((await fetch(`${url}/status?599`)).status, 599);
});

test("HTTP/2 has the same URL and cookies, and a client cannot choose its address", async () => {
  const [url] = await locateRoom("a");
  const session = connectHttp2(url);
  const stream = session.request({ ":path": "/describe?a", cookie: ["a=1", "b=2"] });
  const { search, headers } = JSON.parse(await readText(stream)) as { search: string; headers: string[][] };
  assert.deepEqual([search, headers], ["?a", [["cookie", "a=1; b=2"]]]);
  const socket = session.request({
    ":method": "CONNECT",
    ":protocol": "websocket",
    ":path": "/socket",
    "sec-websocket-version": "13",
  });
  const [response] = (await once(socket, "response")) as [IncomingHttpHeaders];
  assert.equal(response[":status"], 200);
  const frame = await waitUntil("a frame arrives", () => socket.read(9) as Buffer | null);
  assert.equal(frame.toString("latin1"), "\x81\x07welcome");
  session.destroy();
  const forged = await fetch(`${url}/address`, { headers: { "CF-Connecting-IP": "192.0.2.1" } });
  assert.equal(await forged.text(), "127.0.0.1");
});

test("malformed and oversized requests are refused", async () => {
  const url = new URL((await locateRoom("a"))[0]);
  const chunk = `100000\r\n${"x".repeat(1 << 20)}\r\n`;
  for (const [head, body, expectedStatus] of [
    ["GET /empty HTTP/1.1", "", 400],
    ["GET /empty HTTP/1.1\r\nHost: a/b", "", 400],
    ["GET /empty HTTP/1.1\r\nHost: user@a", "", 400],
    ["GET /socket HTTP/1.1\r\nHost: a\r\nUpgrade: websocket", "", 400],
    ["GET /socket HTTP/1.1\r\nHost: a", "", 500],
    ["BREW /empty HTTP/1.1\r\nHost: a", "", 501],
    [`POST /describe HTTP/1.1\r\nHost: a\r\nContent-Length: ${9 << 20}`, "", 413],
    ["POST /describe HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked", chunk.repeat(9), 413],
  ] as const) {
    const socket = connect(Number(url.port), url.hostname).on("error", () => undefined);
    socket.write(`${head}\r\n\r\n${body}`);
    assert.match(String(await once(socket, "data")), new RegExp(`^HTTP/1.1 ${expectedStatus} `), head);
    socket.destroy();
  }
});

test("one address gets half of the request limit, and its handlers learn that it has left", async () => {
  const [url] = await locateRoom("limit");
  const controller = new AbortController();
  await waitUntil("the address has its share", async () => {
    for (let index = 0; index < MAX_REQUEST_COUNT / 4; index++)
      fetch(`${url}/wait?limit`, { signal: controller.signal }).catch(() => undefined);
    return (await pindb.callMethod<unknown[]>("Room/limit", "list")).length >= MAX_REQUEST_COUNT / 2;
  });
  const refusal = await fetch(`${url}/empty`);
  assert.deepEqual([refusal.status, refusal.headers.get("retry-after")], [429, "1"]);
  controller.abort();
  await waitUntil("a request is admitted", async () => (await fetch(`${url}/empty`)).ok);
  const values = await waitForValues(url, "limit", MAX_REQUEST_COUNT);
  assert.equal(values.indexOf("aborted"), MAX_REQUEST_COUNT / 2);
});

test("a client that stops reading slows the entity's stream, and one that leaves cancels it", async () => {
  for (const index of [0, 1]) {
    const room = `slow-${index}`;
    const url = (await locateRoom(room))[index];
    const reader = await openReader(`${url}/room/${room}/chunks?count=100000`);
    const countPulls = (): Promise<number> => pindb.callMethod(`Room/${room}`, "getPullCount");
    await waitUntil(
      "the stream stalls",
      async () => (await countPulls()) === (await sleep(300).then(countPulls)),
    );
    // The sockets' buffers hold most of it.
    assert.ok((await countPulls()) < 1000);
    await reader.cancel();
    await (await openReader(`${url}/room/${room}/events`)).cancel();
    assert.deepEqual(await waitForValues(url, room, 1), ["cancelled"]);
  }
});

test("an abort before the response's headers cancels the entity's stream", async () => {
  for (const index of [0, 1]) {
    const room = `abandoned-${index}`;
    const url = (await locateRoom(room))[index];
    assert.equal(await (await fetch(`${url}/abandon/${room}`)).text(), "AbortError");
    assert.deepEqual(await waitForValues(url, room, 1), ["cancelled"]);
  }
});

test("a request that aborts the fetch of another request keeps its own operations", async () => {
  const [url] = await locateRoom("searches");
  const pendingResponses: ServerResponse[] = [];
  const origin = createServer((_, response) => pendingResponses.push(response)).listen(0, "127.0.0.1");
  await once(origin, "listening");
  const searchUrl = `${url}/search?origin=http://127.0.0.1:${(origin.address() as AddressInfo).port}/`;
  const results: Promise<string>[] = [];
  try {
    // A search gets an isolate of its own while the pool can grow.
    const statuses: string[] = [];
    while (statuses.length < 2) {
      const count = results.push(fetch(searchUrl).then(async (response) => response.text()));
      void results[count - 1].then((status) => statuses.push(status));
      await waitUntil("the search has begun", () => pendingResponses.length >= count || statuses.length >= 2);
    }
  } finally {
    origin.on("request", (_, response: ServerResponse) => response.end());
    for (const response of pendingResponses) response.end();
  }
  const statuses = await Promise.all(results);
  origin.close();
  assert.deepEqual(new Set(statuses), new Set(["rejected", "fulfilled"]));
});

test("an idempotency key applies a call or a fetch once, through any node and a failover", async () => {
  const [ownerUrl, otherUrl] = await locateRoom("keys");
  const sendBoth = async (url: string): Promise<unknown[]> => [
    await callRoom(url, "keys/append", "a", { "Idempotency-Key": "first" }),
    await fetch(`${url}/room/keys/append`, {
      method: "POST",
      body: "b",
      headers: { "Idempotency-Key": "second" },
    }).then((response) => response.text()),
  ];
  assert.deepEqual(await sendBoth(otherUrl), [["a"], "a,b"]);
  await pindb.failOver("Room/keys");
  assert.deepEqual(await sendBoth(otherUrl), [["a"], "a,b"]);
  assert.deepEqual(await callRoom(ownerUrl, "keys/append", "a", { "Idempotency-Key": "first" }), ["a"]);
  const reuse = await callRoom(otherUrl, "keys/append", "c", { "Idempotency-Key": "first" });
  assert.equal((reuse as { code: string }).code, "idempotency_key_reused");
  assert.deepEqual(await callRoom(otherUrl, "keys/list"), ["a", "b"]);
});

test("a chunk whose write never becomes durable is not sent, and the stream and sockets fail", async () => {
  const { owner } = await pindb.locateEntity("Room/gate");
  const [ownerUrl, otherUrl] = await locateRoom("gate");
  const reader = await openReader(`${ownerUrl}/room/gate/events`);
  const client = await connectWebSocket(`${otherUrl}/room/gate/socket`);
  assert.equal(await readChunk(reader), "open");
  const failure = assert.rejects(reader.read());
  await pindb.setNodeFaults(owner, { isolated: true });
  callRoom(ownerUrl, "gate/publish", "lost").catch(() => undefined);
  assert.equal((await client.closure)[0], 1012);
  await pindb.destroyNode(owner);
  await failure;
  assert.ok(!((await callRoom(otherUrl, "gate/list")) as unknown[]).includes("lost"));
  await pindb.setNodeFaults(owner, {});
  await pindb.restartNode(owner);
});

test("a stream from another node fails when that node dies", async () => {
  const reader = await openReader(`${(await locateRoom("source"))[1]}/room/source/events`);
  assert.equal(await readChunk(reader), "open");
  await pindb.failOver("Room/source");
  await assert.rejects(reader.read());
});

test("cron ticks continue after each node has been restarted", async () => {
  const listTicks = (): Promise<[string, number][]> => pindb.callMethod("Room/ticks", "list");
  for (const node of pindb.listLiveNodes()) {
    await pindb.destroyNode(node);
    const tickCount = (await listTicks()).length;
    await waitUntil("another tick runs", async () => (await listTicks()).length > tickCount);
    await pindb.restartNode(node);
  }
  const ticks = await listTicks();
  assert.ok(ticks.every(([cron, timeMs]) => cron === "* * * * * *" && timeMs % 1000 === 0));
  assert.equal(new Set(ticks.map(([, timeMs]) => timeMs)).size, ticks.length);
});
