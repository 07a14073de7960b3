// The HTTP/2 connection, routes and queueing, against scripted servers of node:http2.
import assert from "node:assert/strict";
import { once } from "node:events";
import {
  constants,
  createServer,
  type IncomingHttpHeaders,
  type ServerHttp2Stream,
  type ServerOptions,
} from "node:http2";
import {
  type AddressInfo,
  connect,
  createServer as createTcpServer,
  type Server,
  type Socket,
} from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, type ClientConfig } from "../src/index.ts";
import { RouteTable } from "../src/route-table.ts";

type Handler = (stream: ServerHttp2Stream, headers: IncomingHttpHeaders) => unknown;

interface ScriptedNode {
  url: string;
  calls: IncomingHttpHeaders[];
  routeTable?: object;
  location?: object;
  /** While this is set, nothing that the server sends reaches the client. */
  isSilent: boolean;
  /** The open connections to the client, each with the socket that it is piped to. */
  links: { clientSocket: Socket; serverSocket: Socket }[];
}

function respond(stream: ServerHttp2Stream, status: number, body: object): void {
  stream.respond({ ":status": status });
  stream.end(JSON.stringify(body));
}

const succeed = (stream: ServerHttp2Stream): void => respond(stream, 200, { result: 7, sequence: 1 });

const ignoreCall: Handler = () => undefined;

function refuseWith(status: number, fields: object = {}): Handler {
  return (stream) =>
    respond(stream, status, { error: { code: "scripted", message: "", outcome: "not_applied", ...fields } });
}

async function listenOnFreePort(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as AddressInfo).port;
}

async function startNode(
  context: TestContext,
  handleCall: Handler,
  options: ServerOptions = {},
): Promise<ScriptedNode> {
  const server = createServer(options).on("stream", (stream, headers) => {
    stream.on("error", () => stream.destroy());
    if (headers[":method"] === "POST") return node.calls.push(headers) && handleCall(stream, headers);
    const body = headers[":path"]?.startsWith("/v1/routes") ? node.routeTable : node.location;
    respond(stream, body ? 200 : 404, body ?? {});
  });
  const windowBytes = options.settings?.initialWindowSize ?? 0;
  if (windowBytes > 2 ** 16) server.on("session", (session) => session.setLocalWindowSize(windowBytes));
  const port = await listenOnFreePort(server);
  const sockets: Socket[] = [];
  const proxy = createTcpServer({ noDelay: true }, (clientSocket) => {
    const serverSocket = clientSocket.pipe(connect({ host: "127.0.0.1", port, noDelay: true }));
    serverSocket.on("data", (data) => node.isSilent || clientSocket.write(data));
    node.links.push({ clientSocket, serverSocket });
    for (const socket of [clientSocket, serverSocket])
      sockets.push(socket.on("error", () => socket.destroy()));
  });
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  const node: ScriptedNode = {
    url: `http://127.0.0.1:${await listenOnFreePort(proxy)}`,
    calls: [],
    isSilent: false,
    links: [],
  };
  return node;
}

function createClient(node: ScriptedNode, config: Partial<ClientConfig> = {}): Client {
  return new Client({ urls: node.url, token: "token", attemptTimeoutMs: Infinity, ...config });
}

test("large bodies and headers pass small windows, padding and a disabled header table", async (context) => {
  const echoBody: Handler = async (stream) => {
    const body = await text(stream);
    stream.additionalHeaders({ ":status": 103 });
    stream.respond({ "x-large": "~".repeat(20_000), "x-indexed": String(Math.random()).repeat(50) });
    stream.end(`{"result": ${body}}`);
  };
  for (const headerTableSize of [0, 4096]) {
    const settings = { headerTableSize, initialWindowSize: 5000 };
    const node = await startNode(context, echoBody, {
      settings,
      paddingStrategy: constants.PADDING_STRATEGY_MAX,
    });
    const entity = createClient(node).getEntity("Flight", "a");
    const values = Array.from({ length: 8 }, (_, index) => `✈${index}`.repeat(50_000));
    const idempotencyKey = "k".repeat(20_000);
    const responses = await Promise.all(
      values.map((value) => entity.callWithOptions("echo", [value], { idempotencyKey })),
    );
    assert.deepEqual(
      responses.flatMap(({ result }) => result),
      values,
    );
    assert.ok(
      node.calls.every(
        (call) => call.authorization === "Bearer token" && call["idempotency-key"] === idempotencyKey,
      ),
    );
  }
});

test("a first call goes to the owner of the documented hash", async (context) => {
  const [seed, owner] = [await startNode(context, succeed), await startNode(context, succeed)];
  const firstHashes = ["0000000000000000", "119f1e2eac058770", "119f1e2eac058771"];
  seed.routeTable = {
    urls: [seed.url, owner.url],
    partitions: firstHashes.map((hash, index) => [hash, index % 2, null]),
  };
  await createClient(seed).getEntity("Flight", "site:lhr:Zürich ✈").call("hold");
  assert.equal(owner.calls.length, 1);
});

test("a silent owner's call is copied to the standby, whose refusal leaves the outcome unknown", async (context) => {
  const exception = { name: "SoldOutError", code: 5, cause: { message: "full" } };
  const [owner, standby] = [
    await startNode(context, succeed),
    await startNode(context, refuseWith(422, { exception })),
  ];
  owner.routeTable = { urls: [owner.url, standby.url], partitions: [["0000000000000000", 0, 1]] };
  const entity = createClient(owner).getEntity("Flight", "a");
  await entity.call("hold");
  owner.isSilent = true;
  await assert.rejects(entity.call("hold"), { kind: "application", outcome: "unknown", exception });
  assert.equal(standby.calls[0]["idempotency-key"], owner.calls[1]["idempotency-key"]);
  await assert.rejects(entity.call("hold"), { kind: "application", outcome: "not_applied" });
  assert.equal(owner.calls.length, 2);
});

test("a truncated response is retried", async (context) => {
  const sendTruncatedResponse: Handler = (stream) => {
    stream.respond({ "content-length": 100 });
    stream.end("{");
  };
  const handlers = [sendTruncatedResponse, succeed];
  const node = await startNode(context, (stream, headers) => handlers.shift()?.(stream, headers));
  assert.equal(await createClient(node).getEntity("Flight", "a").call("hold"), 7);
});

test("only a stream past a GOAWAY counts as not sent", async (context) => {
  const cases: [Handler, string][] = [
    [(stream) => stream.close(constants.NGHTTP2_REFUSED_STREAM), "unknown"],
    [(stream) => stream.session?.goaway(0, 1), "not_applied"],
    [(stream) => stream.close(constants.NGHTTP2_INTERNAL_ERROR), "unknown"],
  ];
  for (const [failCall, outcome] of cases) {
    const handlers = [failCall, refuseWith(422)];
    const node = await startNode(context, (stream, headers) => handlers.shift()?.(stream, headers));
    await assert.rejects(
      createClient(node, { urlsNeverRepeat: true }).getEntity("Flight", "a").call("hold"),
      {
        kind: "application",
        outcome,
      },
    );
  }
});

test("one entity's backlog leaves half of the streams to others", async (context) => {
  let heldStreams: ServerHttp2Stream[] | undefined = [];
  const holdSlowCalls: Handler = (stream, headers) =>
    heldStreams && headers[":path"]?.includes("slow") ? heldStreams.push(stream) : succeed(stream);
  const client = createClient(
    await startNode(context, holdSlowCalls, { settings: { maxConcurrentStreams: 8 } }),
    { useDirectRouting: false },
  );
  const backlog = Array.from({ length: 100 }, () => client.getEntity("Flight", "slow").call("hold"));
  for (const name of "abc") await client.getEntity("Flight", name).call("hold");
  assert.equal(heldStreams.length, 4);
  heldStreams.forEach(succeed);
  heldStreams = undefined;
  await Promise.all(backlog);
});

test("the newest queued call is sent first while the oldest is late", async (context) => {
  const holdFirstCall: Handler = (stream) => node.calls.length > 1 && succeed(stream);
  const node = await startNode(context, holdFirstCall, { settings: { maxConcurrentStreams: 1 } });
  const entity = createClient(node, { useDirectRouting: false }).getEntity("Flight", "a");
  await Promise.allSettled(
    Object.entries({ held: 2000, late: 3900, fresh: 30_000 }).map(([method, timeoutMs]) =>
      entity.callWithOptions(method, [], { timeoutMs }),
    ),
  );
  assert.equal(node.calls[1][":path"], "/v1/entities/Flight/a/call/fresh");
});

test("the retry budget bounds the attempts of failing calls", async (context) => {
  const node = await startNode(context, refuseWith(503));
  const entity = createClient(node, { timeoutMs: 2000 }).getEntity("Flight", "a");
  await Promise.all(Array.from({ length: 200 }, () => assert.rejects(entity.call("hold"))));
  assert.ok(
    node.calls.length > 200 && node.calls.length <= 200 + 100 + 20 + 20,
    `${node.calls.length} attempts`,
  );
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

test("a lookup leaves an isolated site that has every configured URL", async (context) => {
  const nodes = await Promise.all(
    [ignoreCall, ignoreCall, succeed].map((handler) => startNode(context, handler)),
  );
  const [owner, standby, successor] = nodes;
  const urls = nodes.map(({ url }) => url);
  const partitions = [
    ["0".repeat(16), 0, 1],
    ["f".repeat(16), 2, null],
  ];
  owner.routeTable = standby.routeTable = { urls, partitions };
  successor.location = { url: successor.url, partition: `0-${"0".repeat(16)}-${"f".repeat(16)}`, epoch: 2 };
  const client = createClient(owner, { urls: urls.slice(0, 2), timeoutMs: 600_000 });
  assert.equal(await client.getEntity("Flight", "a").call("hold"), 7);
});

test("a call leaves the connection to an isolated node", async (context) => {
  for (const failCall of [ignoreCall, refuseWith(503)]) {
    let firstSession: ServerHttp2Stream["session"];
    const node = await startNode(context, (stream, headers) =>
      stream.session === (firstSession ??= stream.session) ? failCall(stream, headers) : succeed(stream),
    );
    assert.equal(
      await createClient(node, { attemptTimeoutMs: 500 }).getEntity("Flight", "a").call("hold"),
      7,
    );
  }
});

test("further copies do not cancel a running one", async (context) => {
  const streams: ServerHttp2Stream[] = [];
  const node = await startNode(context, (stream) => streams.push(stream) === 3 && succeed(streams[1]));
  assert.equal(await createClient(node, { attemptTimeoutMs: 100 }).getEntity("Flight", "a").read("get"), 7);
});

test("a backlog of bodies does not delay another entity", async (context) => {
  const completedPaths: unknown[] = [];
  const node = await startNode(context, async (stream, headers) => {
    await text(stream);
    completedPaths.push(headers[":path"]);
    succeed(stream);
  });
  const client = createClient(node, { useDirectRouting: false });
  const entity = client.getEntity("Flight", "a");
  await entity.call("connect");
  const backlog = Array.from({ length: 100 }, () => entity.call("upload", "x".repeat(30_000)));
  await Promise.all([...backlog, client.getEntity("Flight", "b").call("small", 1)]);
  assert.ok(completedPaths.indexOf("/v1/entities/Flight/b/call/small") < 20);
});

test("no copy is sent while a response arrives", async (context) => {
  const node = await startNode(context, async (stream) => {
    stream.respond();
    for (let index = 0; index < 100; index++) await setTimeout(20, stream.write(" "));
    stream.end('{"result": 7}');
  });
  assert.equal(await createClient(node, { attemptTimeoutMs: 1000 }).getEntity("Flight", "a").read("get"), 7);
  assert.equal(node.calls.length, 1);
});

test("a refusal is not_applied only if no proxy can have repeated the request", async (context) => {
  for (const [isAdvertised, urlsNeverRepeat, outcome] of [
    [false, undefined, "unknown"],
    [true, undefined, "not_applied"],
    [false, true, "not_applied"],
  ] as const) {
    const node = await startNode(context, refuseWith(401));
    if (isAdvertised) node.routeTable = { urls: [node.url], partitions: [["0000000000000000", 0, null]] };
    const entity = createClient(node, { urlsNeverRepeat }).getEntity("Flight", "a");
    await assert.rejects(entity.call("hold"), { outcome });
    assert.equal(node.calls.at(-1)?.["pindb-outcome"], "request");
    await assert.rejects(entity.read("get"), { outcome: "not_applied" });
  }
});

test("no copy is sent during the upload time of a large body", async (context) => {
  const answerAfterSilence: Handler = async (stream) => {
    await text(stream);
    const [node] = nodes.filter(({ calls }) => calls.length > 0);
    node.isSilent = true;
    await setTimeout(1000);
    node.isSilent = false;
    if (!stream.destroyed) succeed(stream);
  };
  const nodes = [await startNode(context, answerAfterSilence), await startNode(context, answerAfterSilence)];
  const client = createClient(nodes[0], { urls: nodes.map(({ url }) => url), attemptTimeoutMs: 100 });
  await client.getEntity("Flight", "a").call("upload", "x".repeat(1_000_000));
  assert.equal(nodes.flatMap(({ calls }) => calls).length, 1);
});

test("a large body is copied once its node fails a handshake", { timeout: 40_000 }, async (context) => {
  const [owner, standby] = [await startNode(context, succeed), await startNode(context, succeed)];
  owner.routeTable = { urls: [owner.url, standby.url], partitions: [["0".repeat(16), 0, 1]] };
  const entity = createClient(owner, { timeoutMs: 90_000 }).getEntity("Flight", "a");
  await entity.call("connect");
  owner.isSilent = true;
  // The upload time is 60 s.
  assert.equal(await entity.call("upload", "x".repeat(2_000_000)), 7);
});

const succeedAfterUpload: Handler = (stream) =>
  stream.resume().on("end", () => stream.aborted || succeed(stream));

test(
  "a large body is copied from a paused node behind a load balancer",
  { timeout: 30_000 },
  async (context) => {
    const node = await startNode(context, succeedAfterUpload);
    const entity = createClient(node, { timeoutMs: 90_000, attemptTimeoutMs: 1000 }).getEntity("Flight", "a");
    await entity.call("connect");
    node.links[0].clientSocket.unpipe();
    // The upload time is 60 s.
    assert.equal(await entity.call("upload", "x".repeat(2_000_000)), 7);
  },
);

/** Replaces the pipe from `source` to `destination` by one that carries `bytesPerMs`. */
function pipeSlowly(source: Socket, destination: Socket, bytesPerMs = 160): void {
  const forwardData = async (): Promise<void> => {
    for await (const data of source.unpipe().removeAllListeners("data") as AsyncIterable<Buffer>) {
      for (let offset = 0; offset < data.length; offset += 400 * bytesPerMs) {
        const part = data.subarray(offset, offset + 400 * bytesPerMs);
        destination.write(part);
        await setTimeout(part.length / bytesPerMs);
      }
    }
  };
  forwardData().catch(() => destination.destroy());
}

const sendPaddedResult: Handler = (stream) =>
  respond(stream, 200, { result: "x".repeat(40_000), sequence: 1 });

test("a response that is queued behind others is not copied", async (context) => {
  const node = await startNode(context, sendPaddedResult);
  const entity = createClient(node, { attemptTimeoutMs: 3000 }).getEntity("Flight", "a");
  await entity.call("connect");
  pipeSlowly(node.links[0].serverSocket, node.links[0].clientSocket);
  // The responses take 12 s, and the last one starts after 5 s.
  await Promise.all(Array.from({ length: 50 }, () => entity.call("download")));
  assert.equal(node.calls.length, 51);
});

test("a queued response is not copied on a link of 16 kB/s", async (context) => {
  const node = await startNode(context, (stream) =>
    respond(stream, 200, { result: "x".repeat(10_000), sequence: 1 }),
  );
  const entity = createClient(node, { attemptTimeoutMs: 3000 }).getEntity("Flight", "a");
  await entity.call("connect");
  pipeSlowly(node.links[0].serverSocket, node.links[0].clientSocket, 16);
  await Promise.all(Array.from({ length: 8 }, () => entity.call("download")));
  assert.equal(node.calls.length, 9);
});

test("a backlog cancels the copies that were sent before it", async (context) => {
  const streams: ServerHttp2Stream[] = [];
  const node = await startNode(context, (stream) => streams.push(stream.resume()));
  const entity = createClient(node, { attemptTimeoutMs: 2000 }).getEntity("Flight", "a");
  const calls = Promise.all(Array.from({ length: 30 }, () => entity.call("download")));
  while (streams.length < 60) await Promise.race([calls, setTimeout(10)]);
  const cancellations = Promise.all(streams.slice(30).map((copy) => once(copy, "close")));
  // The responses take 7 s.
  pipeSlowly(node.links[0].serverSocket, node.links[0].clientSocket);
  for (const stream of streams.slice(0, 30)) sendPaddedResult(stream, {});
  assert.equal(await Promise.race([cancellations.then(() => "copies"), calls.then(() => "calls")]), "copies");
  await calls;
});

test("no ping is written inside a body that fits the window", async (context) => {
  const node = await startNode(context, succeedAfterUpload, { settings: { initialWindowSize: 2 ** 24 } });
  const entity = createClient(node).getEntity("Flight", "a");
  await entity.call("connect");
  const chunks: Buffer[] = [];
  node.links[0].clientSocket.on("data", (data: Buffer) => chunks.push(data));
  await entity.call("upload", "x".repeat(1_000_000));
  const output = Buffer.concat(chunks);
  const bodyFrames = output.subarray(output.indexOf("xxxxxxxx"), output.lastIndexOf("xxxxxxxx"));
  const pingHeader = Buffer.from([0, 0, 8, 6, 0, 0, 0, 0, 0]);
  assert.ok(bodyFrames.length > 999_000);
  assert.equal(bodyFrames.indexOf(pingHeader), -1);
});

test("a call that later ones overtake is copied despite a backlog", async (context) => {
  const node = await startNode(
    context,
    (...request) => node.calls.length !== 2 && sendPaddedResult(...request),
  );
  const entity = createClient(node, { attemptTimeoutMs: 2000 }).getEntity("Flight", "a");
  await entity.call("connect");
  pipeSlowly(node.links[0].serverSocket, node.links[0].clientSocket);
  let hasEnded = false;
  const call = entity.call("hold").finally(() => (hasEnded = true));
  const downloadRepeatedly = async (): Promise<void> => {
    while (!hasEnded) await entity.call("download");
  };
  const [result] = await Promise.all([call, ...Array.from({ length: 5 }, downloadRepeatedly)]);
  assert.equal(result, "x".repeat(40_000));
});

test("a call is copied beside downloads that are not queued", async (context) => {
  const node = await startNode(
    context,
    (...request) => node.calls.length > 1 && sendPaddedResult(...request),
  );
  const entity = createClient(node, { attemptTimeoutMs: 1000 }).getEntity("Flight", "a");
  const call = entity.call("hold");
  while (!(await Promise.race([call, setTimeout(10)])))
    if (node.calls.length > 0) await entity.call("download");
  assert.equal(await call, "x".repeat(40_000));
});

test("a slow upload without window updates is not copied", async (context) => {
  const node = await startNode(context, succeedAfterUpload, { settings: { initialWindowSize: 2 ** 24 } });
  const entity = createClient(node, { timeoutMs: 90_000, attemptTimeoutMs: 1000 }).getEntity("Flight", "a");
  await entity.call("connect");
  // The upload takes 6 s.
  pipeSlowly(node.links[0].clientSocket, node.links[0].serverSocket);
  await entity.call("upload", "x".repeat(1_000_000));
  assert.equal(node.calls.length, 2);
});

test("no copy is sent during the upload time of concurrent bodies", async (context) => {
  const answerTime = setTimeout(3000);
  const node = await startNode(context, async (stream) => {
    stream.resume();
    await answerTime;
    keysBeforeAnswer ??= node.calls.map((headers) => headers["idempotency-key"]);
    if (!stream.destroyed) succeed(stream);
  });
  let keysBeforeAnswer: unknown[] | undefined;
  const entity = createClient(node, { timeoutMs: 90_000, attemptTimeoutMs: 1000 }).getEntity("Flight", "a");
  await Promise.all(Array.from({ length: 40 }, () => entity.call("upload", "x".repeat(40_000))));
  assert.equal(new Set(keysBeforeAnswer).size, keysBeforeAnswer?.length);
});

test("a large response cancels the other attempts", async (context) => {
  const streams: ServerHttp2Stream[] = [];
  const node = await startNode(context, (stream) => {
    if (streams.push(stream.resume()) !== 2) return;
    streams[0].on("close", () => stream.end('{"result": 7}'));
    stream.respond();
    stream.write(" ".repeat(100_000));
  });
  assert.equal(await createClient(node, { attemptTimeoutMs: 100 }).getEntity("Flight", "a").call("get"), 7);
});

test("a copy of a feed request replaces the previous copy", async (context) => {
  const streams: ServerHttp2Stream[] = [];
  const node = await startNode(context, (stream) => {
    if (streams.push(stream.resume()) === 2)
      stream.on("close", () => respond(streams[0], 200, { changes: [], cursor: "a", has_more: false }));
  });
  assert.equal((await createClient(node, { attemptTimeoutMs: 100 }).readChanges({})).cursor, "a");
});

test("a follower requests small pages after a timeout", async (context) => {
  const limits: number[] = [];
  const node = await startNode(context, async (stream, headers) => {
    const { limit } = JSON.parse(await text(stream)) as { limit: number };
    if (limits.push(limit) === 1) refuseWith(504, { retry_after_ms: 1e6 })(stream, headers);
    else respond(stream, 200, { changes: [], cursor: "a", has_more: true });
  });
  const pages = createClient(node).followChanges({ limit: 3 });
  for (let index = 0; index < 3; index++) await pages.next();
  assert.deepEqual(limits, [3, 1, 2, 3]);
});
