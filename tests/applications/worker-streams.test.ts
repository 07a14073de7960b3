// How bodies, signals and WebSockets that pass through the Worker end.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type IncomingMessage, request as startRequest, type RequestOptions } from "node:http";
import {
  type ClientHttp2Stream,
  connect as connectHttp2,
  constants,
  type IncomingHttpHeaders,
} from "node:http2";
import { connect as connectSocket } from "node:net";
import { join } from "node:path";
import { json as readJson, text as readText } from "node:stream/consumers";
import { after, test } from "node:test";

import { Cluster, connectWebSocket, waitUntil } from "./cluster.ts";
import { startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/worker-streams");
const HANDSHAKE_HEADERS = {
  Connection: "Upgrade",
  Upgrade: "websocket",
  "Sec-WebSocket-Version": "13",
  "Sec-WebSocket-Key": `${"A".repeat(22)}==`,
};
const MESSAGES = Array.from({ length: 100 }, (_, index) => `${index}`);

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Room"], 'export { default } from "./index.ts";');
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

const publicUrl = pindb.listLiveNodes()[0].public_url;
let roomCount = 0;

async function sendRequest(
  url: string,
  options: RequestOptions = {},
  body?: string,
): Promise<IncomingMessage> {
  const [response] = (await once(startRequest(url, options).end(body), "response")) as [IncomingMessage];
  return response.on("error", () => undefined);
}

function releaseRoom(room: string): Promise<void> {
  return pindb.callMethod(`Room/${room}`, "append", "release");
}

function waitForValue(room: string, value: unknown): Promise<unknown[]> {
  return waitUntil(`${room} has the value ${JSON.stringify(value)}`, async () => {
    const values = await pindb.callMethod<unknown[]>(`Room/${room}`, "list");
    return values.includes(value) ? values : undefined;
  });
}

/** Runs `check` with a new room and the public URL of its owner, and then with those of another node. */
function testOnBothNodes(name: string, check: (url: string, room: string) => Promise<void>): void {
  test(name, async () => {
    for (const isOwner of [true, false]) {
      const room = `room-${++roomCount}`;
      const { owner } = await pindb.locateEntity(`Room/${room}`);
      const node = pindb.listLiveNodes().find((node) => (node === owner) === isOwner) ?? assert.fail();
      await check(node.public_url, room);
    }
  });
}

testOnBothNodes(
  "the messages that the Worker sends before its end all reach the entity",
  async (url, room) => {
    await fetch(`${url}/publish/${room}`);
    assert.deepEqual(await waitForValue(room, 1000), [...MESSAGES, 1000]);
  },
);

testOnBothNodes(
  "the replies to a client's messages precede the echo of its close frame",
  async (url, room) => {
    const client = await connectWebSocket(`${url}/forward/${room}/socket`);
    const replies: string[] = [];
    client.socket.on("message", (data: Buffer) => replies.push(String(data)));
    for (const message of MESSAGES) client.socket.send(message);
    client.socket.close(4000);
    assert.deepEqual([(await client.closure)[0], replies], [4000, [...MESSAGES, "last"]]);
  },
);

testOnBothNodes(
  "a body stays readable after the response on a connection that stays open",
  async (url, room) => {
    const response = await sendRequest(`${url}/later/${room}`, { method: "POST" }, "x".repeat(200_000));
    assert.equal(await readText(response), "accepted");
    await releaseRoom(room);
    await waitForValue(room, 200_000);
  },
);

for (const [kind, header] of [
  ["a declared", "Trailer: X-Sum\r\n"],
  ["an undeclared", ""],
]) {
  testOnBothNodes(`a body with ${kind} trailer stays readable after the response`, async (url, room) => {
    // Node's HTTP client would close the connection after the response, and so end the body.
    const socket = connectSocket(Number(new URL(url).port), new URL(url).hostname);
    const head = `POST /later/${room} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n${header}\r\n`;
    socket.write(`${head}4\r\nseat\r\n`);
    assert.match(String(await once(socket, "data")), /^HTTP\/1.1 202/);
    await releaseRoom(room);
    socket.write("1\r\ns\r\n0\r\nX-Sum: 1\r\n\r\n");
    await waitForValue(room, 5);
    socket.destroy();
  });
}

for (const method of ["GET", "HEAD"]) {
  testOnBothNodes(
    `a streamed response to ${method} that has no bytes is no disconnect`,
    async (url, room) => {
      assert.equal(await readText(await sendRequest(`${url}/report-signal/${room}`, { method })), "");
      await releaseRoom(room);
      await waitForValue(room, false);
    },
  );
}

for (const route of ["/fixed/ROOM", "/forward/ROOM/fixed"]) {
  testOnBothNodes(`${route} is complete with its last byte, and its source ends`, async (url, room) => {
    assert.equal(await (await fetch(url + route.replace("ROOM", room))).text(), "xx");
    await releaseRoom(room);
    await waitForValue(room, "flushed");
    const session = connectHttp2(url);
    assert.equal(await readText(session.request({ ":path": route.replace("ROOM", `${room}-http2`) })), "xx");
    session.destroy();
    await releaseRoom(`${room}-http2`);
    await waitForValue(`${room}-http2`, "flushed");
  });
}

testOnBothNodes(
  "a streamed answer to a handshake streams, and a disconnect cancels it",
  async (url, room) => {
    const response = await sendRequest(`${url}/forward/${room}/endless`, { headers: HANDSHAKE_HEADERS });
    assert.equal(response.statusCode, 200);
    await once(response, "data");
    response.destroy();
    await waitForValue(room, "cancelled");
  },
);

test("the API streams an answer to a handshake too", async () => {
  for (const [index, node] of pindb.listLiveNodes().slice(0, 2).entries()) {
    const response = await sendRequest(`${node.url}/v1/entities/Room/api-${index}/websocket?/events`, {
      headers: { ...HANDSHAKE_HEADERS, Authorization: `Bearer ${pindb.getToken()}` },
    });
    assert.equal(String(await once(response, "data")), "open");
    response.destroy();
  }
});

test("an endless body under an idempotency key fails its own request only", async () => {
  const events = await sendRequest(`${publicUrl}/forward/keyed/listening-events`);
  const response = await fetch(`${publicUrl}/forward/keyed/endless`, { headers: { "Idempotency-Key": "a" } });
  assert.equal(response.status, 500);
  await waitForValue("keyed", "cancelled");
  // Only the same instance has this listener.
  events.destroy();
  await waitForValue("keyed", "entity aborted");
});

testOnBothNodes("a disconnect during a streamed response aborts both signals", async (url, room) => {
  const response = await sendRequest(`${url}/listen/${room}/listening-events`);
  await once(response, "data");
  response.destroy();
  await waitForValue(room, "Worker aborted");
  await waitForValue(room, "entity aborted");
});

test("concurrent disconnects during streamed responses each abort the Worker's signal", async () => {
  const disconnectClients = async (): Promise<void> => {
    for (let index = 0; index < 12; index++) {
      const room = `room-${++roomCount}`;
      const response = await sendRequest(`${publicUrl}/listen/${room}/listening-events`);
      await once(response, "data");
      response.destroy();
      await waitForValue(room, "Worker aborted");
    }
  };
  await Promise.all(Array.from({ length: 16 }, disconnectClients));
});

for (const route of ["listening-poll", "checking-poll"]) {
  testOnBothNodes(`a disconnect before the response aborts the signal of ${route}`, async (url, room) => {
    const request = startRequest(`${url}/forward/${room}/${route}`).on("error", () => undefined);
    request.end();
    await waitForValue(room, "waiting");
    request.destroy();
    if (route === "checking-poll") await releaseRoom(room);
    await waitForValue(room, "entity aborted");
    await releaseRoom(room);
  });
}

testOnBothNodes("a disconnect aborts the signal of an entity's handshake", async (url, room) => {
  const request = startRequest(`${url}/forward/${room}/listening-poll`, { headers: HANDSHAKE_HEADERS });
  request.on("error", () => undefined).end();
  await waitForValue(room, "waiting");
  request.destroy();
  await waitForValue(room, "entity aborted");
  await releaseRoom(room);
  const response = await sendRequest(`${url}/forward/${room}-stream/listening-events`, {
    headers: HANDSHAKE_HEADERS,
  });
  await once(response, "data");
  response.destroy();
  await waitForValue(`${room}-stream`, "entity aborted");
});

testOnBothNodes(
  "an entity's signal aborts only the subrequests that derive a signal from it",
  async (url, room) => {
    const request = startRequest(`${url}/forward/${room}/subrequests`).on("error", () => undefined);
    request.end();
    await waitForValue(room, "waiting");
    request.destroy();
    await waitForValue(room, "fulfilled,fulfilled,fulfilled,rejected");
  },
);

testOnBothNodes(
  "a request's signal fails its response's body after that has been forwarded",
  async (url, room) => {
    assert.equal(await (await fetch(`${url}/abort-forwarded/${room}`)).text(), "failed");
  },
);

test("lengths, string chunks and the body of a GET request are those of workerd", async () => {
  const observeRequests = async (url: string): Promise<unknown[]> => {
    const results = [await readJson(await sendRequest(`${url}/lengths/a`))];
    results.push(await readJson(await sendRequest(`${url}/framing/a`)));
    for (const path of ["/describe/a", "/forward/a/describe"])
      results.push(
        await readJson(await sendRequest(url + path, { headers: { "Content-Length": 4 } }, "seat")),
      );
    for (const path of ["/head/a/empty", "/head/a/stream"])
      results.push(
        (await sendRequest(url + path, { method: "HEAD", agent: false })).headers["content-length"],
      );
    return [...results, await readText(await sendRequest(`${url}/string-chunk/a`))];
  };
  assert.deepEqual(await observeRequests(publicUrl), await observeRequests(workerd.url));
});

test("a body that fails at once follows its status", async () => {
  const response = await fetch(`${publicUrl}/number-chunk/a`);
  assert.equal(response.status, 200);
  await assert.rejects(response.text());
});

test("the error response to a HEAD request has no body over HTTP/2", async () => {
  const session = connectHttp2(publicUrl);
  const stream = session.request({ ":method": "HEAD", ":path": "/throw/a" });
  const [headers, flags] = (await once(stream, "response")) as [IncomingHttpHeaders, number];
  assert.deepEqual([headers[":status"], flags & constants.NGHTTP2_FLAG_END_STREAM], [500, 1]);
  session.destroy();
});

test("unread uploads, also in small frames, leave an HTTP/2 connection usable", async () => {
  const session = connectHttp2(publicUrl, { maxSessionMemory: 64 });
  const startUpload = (path: string): ClientHttp2Stream =>
    session.request({ ":method": "POST", ":path": path });
  const smallFrames = startUpload("/blocked/uploads");
  for (let index = 0; index < 3000; index++)
    await new Promise((resolve) => smallFrames.write("x".repeat(20), resolve));
  const uploads = Array.from({ length: 16 }, () => startUpload("/blocked/uploads").end("x".repeat(1 << 20)));
  await waitUntil("the uploads have started", () => session.socket.bytesWritten > 1 << 20);
  assert.deepEqual(await readJson(startUpload("/describe/a").end("small")), [null, "small"]);
  await releaseRoom("uploads");
  assert.equal(await readText(smallFrames.end()), "60000");
  for (const upload of uploads) assert.equal(await readText(upload), `${1 << 20}`);
  session.destroy();
});

test("a node that shuts down sends the replies of the Worker's WebSockets first", async () => {
  const node = pindb.listLiveNodes().at(-1) ?? assert.fail();
  const sockets = [];
  for (const [handler, isClosing] of [
    ["forward", false],
    ["relay", false],
    ["call", false],
    ["forward", true],
  ] as const) {
    const room = await waitUntil("a room is on another node", async () => {
      const room = `room-${++roomCount}`;
      return (await pindb.locateEntity(`Room/${room}`)).owner === node ? undefined : room;
    });
    const client = await connectWebSocket(`${node.public_url}/${handler}/${room}/socket`);
    const gateRoom = isClosing ? "close-gate" : room;
    client.socket.send(isClosing ? "block" : "wait");
    if (isClosing) client.socket.close(4001);
    await waitForValue(gateRoom, "wait");
    sockets.push({ room: gateRoom, client, closeCode: isClosing ? 4001 : 1012 });
  }
  process.kill(node.pid, "SIGTERM");
  await waitUntil("the listener closes", () =>
    sendRequest(`${node.public_url}/describe/a`, { agent: false }).then(
      (response) => !response.resume(),
      () => true,
    ),
  );
  await Promise.all(sockets.map(({ room }) => releaseRoom(room)));
  for (const { client, closeCode } of sockets)
    assert.deepEqual([await client.receiveMessage(), (await client.closure)[0]], ["wait", closeCode]);
});
