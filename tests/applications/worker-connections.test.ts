// What one request of the Worker can do to the next on its connection, and how a connection shows a failure.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type ClientHttp2Session, connect as connectHttp2, type IncomingHttpHeaders } from "node:http2";
import { connect, type Socket } from "node:net";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.ts";

/** More than the server buffers before the Worker starts, and than an HTTP/2 connection's window. */
const LARGE_BODY = "x".repeat(400_000);
const REFUSING_PATHS = ["/refuse", "/retain"];

const SOCKET_HEADERS = {
  ":method": "CONNECT",
  ":protocol": "websocket",
  ":path": "/socket",
  "sec-websocket-version": "13",
};
const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/worker-connections");
const MAX_CONNECTION_COUNT = 200;

const pindb = await Cluster.start(PROGRAM_DIRECTORY, `--set=http.max_connections=${MAX_CONNECTION_COUNT}`);
after(() => pindb.stop());

const [node, ...otherNodes] = pindb.listLiveNodes();

function sendText(text: string): Socket {
  const url = new URL(node.public_url);
  const socket = connect(Number(url.port), url.hostname);
  socket.write(text);
  return socket;
}

test("an unread body does not block the next request of an HTTP/1.1 connection", async () => {
  for (const path of REFUSING_PATHS) {
    const socket = sendText(
      `POST ${path} HTTP/1.1\r\nHost: a\r\nContent-Length: ${LARGE_BODY.length}\r\n\r\n${LARGE_BODY}` +
        "GET /ping HTTP/1.1\r\nHost: a\r\n\r\n",
    );
    let output = "";
    socket.on("data", (chunk) => (output += String(chunk)));
    await waitUntil(`the request after ${path} is answered`, () => /^HTTP\/1.1 401 .*pong$/s.test(output));
    socket.destroy();
  }
});

test("an unread body does not block the other bodies of an HTTP/2 connection", async () => {
  const session = connectHttp2(node.public_url);
  for (const path of [...REFUSING_PATHS, "/count"]) {
    let output = "";
    const stream = session.request({ ":method": "POST", ":path": path }).end(LARGE_BODY);
    stream.on("data", (chunk) => (output += String(chunk)));
    await waitUntil(`${path} is answered`, () => stream.readableEnded);
    assert.equal(output, path === "/count" ? `${LARGE_BODY.length}` : "refused");
  }
  session.destroy();
});

test("an HTTP/2 stream with an unread response or a WebSocket counts as a connection", async () => {
  const requests = [{ ":path": "/ping" }, { ":path": "/stream/close" }, SOCKET_HEADERS];
  for (const [index, headers] of requests.entries()) {
    const session = connectHttp2(otherNodes[index].public_url, { settings: { initialWindowSize: 0 } });
    await once(session, "remoteSettings");
    const statuses: unknown[] = [];
    // One address has a quarter of the connections, and the session is one of those.
    while (statuses.length < MAX_CONNECTION_COUNT / 4) {
      const stream = session.request(headers).on("error", () => undefined);
      statuses.push(((await once(stream, "response")) as [IncomingHttpHeaders])[0][":status"]);
    }
    assert.deepEqual(statuses, [...Array<number>(statuses.length - 1).fill(200), 429], headers[":path"]);
    session.destroy();
    await waitUntil("the streams are released", () =>
      fetch(`${otherNodes[index].public_url}/ping`).then(
        (response) => response.ok,
        () => false,
      ),
    );
  }
});

test("an HTTP/2 client that reads nothing is disconnected once memory is low", async () => {
  const session = connectHttp2(otherNodes[0].public_url, { settings: { initialWindowSize: 0 } });
  session.on("error", () => undefined);
  await waitUntil("the client is disconnected", async () => {
    if (session.destroyed || session.closed) return true;
    const stream = session.request({ ":path": "/large" }).on("error", () => undefined);
    await new Promise((resolve) => stream.on("response", resolve).on("close", resolve));
    return false;
  });
});

test("an HTTP/2 connection with a WebSocket is not idle", async (context) => {
  const cluster = await Cluster.start(PROGRAM_DIRECTORY, "--set=http.idle_timeout_ms=1000");
  context.after(() => cluster.stop());
  const openSession = (): ClientHttp2Session =>
    connectHttp2(cluster.listLiveNodes()[0].public_url).on("error", () => undefined);
  // On a loaded machine, a connection can be closed as idle before its first request.
  const session = await waitUntil(
    "a WebSocket opens",
    () =>
      new Promise<ClientHttp2Session | undefined>((resolve) => {
        const candidate = openSession().on("close", () => resolve(undefined));
        candidate.on("remoteSettings", () =>
          candidate
            .request(SOCKET_HEADERS)
            .on("error", () => undefined)
            .on("response", () => resolve(candidate)),
        );
      }),
  );
  for (let index = 0; index < 4; index++) await new Promise((resolve) => openSession().on("close", resolve));
  assert.equal(session.destroyed, false);
  assert.equal(await readText(session.request({ ":path": "/ping" })), "pong");
  session.destroy();
});

test("in HTTP/1.0, only a complete stream ends with an ordinary close", async () => {
  const requestStream = (ending: string): Socket =>
    sendText(`GET /stream/${ending} HTTP/1.0\r\nHost: a\r\n\r\n`);
  /** Node.js can report a reset that arrives together with data as an end. A write then still fails. */
  const isReset = async (socket: Socket): Promise<boolean> => {
    socket.allowHalfOpen = true;
    try {
      await once(socket.resume(), "end");
      return await new Promise((resolve) =>
        socket.on("error", () => undefined).write("\r\n", (error) => resolve(!!error)),
      );
    } catch {
      return true;
    } finally {
      socket.destroy();
    }
  };
  assert.match(await readText(requestStream("close")), /^HTTP\/1.0 200 .*\r\n\r\nfirst$/s);
  assert.equal(await isReset(requestStream("close")), false);
  assert.equal(await isReset(requestStream("error")), true);
  const socket = requestStream("never");
  await once(socket, "data");
  const wasReset = isReset(socket);
  await pindb.destroyNode(node);
  assert.equal(await wasReset, true);
});
