// A server that answers as a test prescribes. A TCP proxy before it can pause it, or limit its bandwidth.
import { once } from "node:events";
import { createServer as createHttp1Server, type IncomingMessage, type ServerResponse } from "node:http";
import {
  createServer as createHttp2Server,
  type Http2ServerResponse,
  type ServerHttp2Session,
  type Settings,
} from "node:http2";
import {
  type AddressInfo,
  connect,
  createServer as createTcpServer,
  type Server,
  type Socket,
} from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Driver, type DriverConfig, testClients } from "./driver.ts";

export type Protocol = "HTTP/1.1" | "HTTP/2";

/** A call in the form of a batch's entry, whether it came in one or alone. Other requests have only their `arguments`. */
interface CallFields {
  name?: string;
  method?: string;
  arguments: unknown;
  idempotency_key?: string;
  timeout_ms?: number;
  read_only?: boolean;
  quorum_read?: boolean;
  traceparent?: string;
  max_staleness_ms?: number;
  min_sequence?: number;
}

export interface Call extends CallFields {
  request: IncomingMessage;
  /** It is shared by the calls of a batch. */
  response: ServerResponse & Partial<Pick<Http2ServerResponse, "stream">>;
  /** Identifies the connection. */
  remotePort: number | undefined;
  arrivalTime: number;
  /** Whether the response has closed without an answer. */
  isCancelled: boolean;
  answer(status: number, body: Record<string, unknown>, ownerUrl?: string): void;
}

export type Handler = (call: Call) => unknown;

export const succeed: Handler = (call) => call.answer(200, { result: 7, sequence: 1 });
export const echoArguments: Handler = (call) => call.answer(200, { result: call.arguments, sequence: 1 });
export const ignoreCall: Handler = () => {};

export function failWith(status: number, fields: object = {}): Handler {
  return (call) =>
    call.answer(status, { error: { code: "scripted", message: "", outcome: "not_applied", ...fields } });
}

/** Uses `handlers` in order, and then repeats the last. */
export function answerInOrder(...handlers: Handler[]): Handler {
  return (call) => (handlers.length > 1 ? handlers.shift() : handlers[0])?.(call);
}

function parseNumber(header: unknown): number | undefined {
  return header === undefined ? undefined : Number(header);
}

async function listenOnFreePort(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

/** Locates every entity in one partition. */
function createLocation({ url }: { url: string }): { url: string } & Record<string, unknown> {
  return { owner: "a", url, epoch: 2, relays: [], partition: `0-${"0".repeat(16)}-${"f".repeat(16)}` };
}

export class ScriptedNode {
  url = "";
  /** The POST requests, and each call of a batch. */
  readonly calls: Call[] = [];
  /** The method and path of every request. */
  readonly requestLines: string[] = [];
  /** The bodies of `/v1/routes` and of any entity's location, which are not found while they are undefined. */
  routeTable: object | undefined;
  location: ({ url: string } & Record<string, unknown>) | undefined;
  /** The owner that answers this node's probes. Without one, a lookup with `probe_owner` gets no response. */
  probedOwner: { url: string } | undefined;
  scheduleProbeAnswer = (answer: () => void): unknown => answer();
  /** The status of a batch, if its calls are not to run. */
  batchStatus: number | undefined;
  /** Whether GET requests get no response, as from a proxy that cannot reach its node. */
  ignoresGetRequests = false;
  /** The status of every GET request, as from a proxy that has marked its node as down. */
  getRequestStatus: number | undefined;
  /** The bandwidth of each connection, in either direction. */
  bytesPerSecond = Infinity;
  /** A paused node accepts connections, as its kernel would, but reads and writes nothing. */
  #isPaused = false;
  readonly #sockets = new Set<Socket>();
  readonly #pausedSockets = new Set<Socket>();

  private constructor(public handleCall: Handler) {}

  static async start(
    context: TestContext,
    protocol: Protocol,
    handleCall: Handler,
    settings: Settings = {},
  ): Promise<ScriptedNode> {
    const node = new ScriptedNode(handleCall);
    // The two kinds of server have the same interface, as far as it is used here.
    const handleRequest = (request: unknown, response: unknown): void =>
      void node.#handleRequest(request as IncomingMessage, response as ServerResponse);
    const server =
      protocol === "HTTP/2"
        ? createHttp2Server({ settings, maxSessionMemory: 1000 }, handleRequest)
        : createHttp1Server({ keepAliveTimeout: 0, requestTimeout: 0 }, handleRequest);
    // As on a node, the connection's flow control window divides no small body.
    server.on("session", (session: ServerHttp2Session) => session.setLocalWindowSize(8 * 2 ** 20));
    const serverPort = await listenOnFreePort(server);
    const proxy = createTcpServer({ noDelay: true }, (client) => {
      const upstream = connect({ port: serverPort, host: "127.0.0.1", noDelay: true });
      void node.#copyBytes(client, upstream);
      void node.#copyBytes(upstream, client);
    });
    node.url = `http://127.0.0.1:${await listenOnFreePort(proxy)}`;
    context.after(() => {
      proxy.close();
      server.close();
      node.closeConnections();
    });
    return node;
  }

  /** Serves a table with one partition. */
  setRoute(owner: { url: string }, standby: { url: string }): void {
    this.routeTable = { urls: [owner.url, standby.url], partitions: [["0".repeat(16), 0, 1]] };
  }

  setLocation(owner: { url: string }): void {
    this.location = createLocation(owner);
  }

  countRequests(requestLine: string): number {
    return this.requestLines.filter((line) => line === requestLine).length;
  }

  pause(): void {
    this.#isPaused = true;
    this.pauseOpenConnections();
  }

  /** As behind a TCP load balancer, later connections are served. */
  pauseOpenConnections(): void {
    for (const socket of this.#sockets) this.#pausedSockets.add(socket);
  }

  resume(): void {
    this.#isPaused = false;
    this.#pausedSockets.clear();
  }

  closeConnections(): void {
    for (const socket of this.#sockets) socket.destroy();
    this.resume();
  }

  async #copyBytes(source: Socket, destination: Socket): Promise<void> {
    this.#sockets.add(source.on("error", () => {}));
    if (this.#isPaused) this.#pausedSockets.add(source);
    try {
      for await (const chunk of source as AsyncIterable<Buffer>) {
        const partBytes = Math.min(chunk.length, this.bytesPerSecond / 10);
        for (let offset = 0; offset < chunk.length; offset += partBytes) {
          while (this.#pausedSockets.has(source)) await sleep(10);
          const part = chunk.subarray(offset, offset + partBytes);
          await new Promise((resolve) => destination.write(part, resolve));
          if (this.bytesPerSecond < Infinity) await sleep((1000 * part.length) / this.bytesPerSecond);
        }
      }
    } catch {
      // A reset ends the connection like a close.
    }
    destination.destroy();
    this.#sockets.delete(source);
  }

  async #handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const { method, url: path = "", headers } = request;
    const remotePort = request.socket.remotePort;
    this.requestLines.push(`${method} ${path}`);
    if (method === "GET") {
      if (this.ignoresGetRequests) return;
      if (this.getRequestStatus) return void response.writeHead(this.getRequestStatus).end("<html>");
      const { pathname, searchParams } = new URL(path, this.url);
      if (searchParams.get("probe_owner") === "true") {
        const location = this.probedOwner && createLocation(this.probedOwner);
        return void (location && this.scheduleProbeAnswer(() => response.end(JSON.stringify(location))));
      }
      let isOpen = true;
      response.on("close", () => (isOpen = false));
      while (isOpen && searchParams.get("former_owner") === this.location?.url) await sleep(10);
      const body = pathname.endsWith("/location")
        ? this.location
        : path.includes("/v1/routes") && this.routeTable;
      return void response.writeHead(body ? 200 : 404).end(JSON.stringify(body || {}));
    }
    const body: unknown = await text(request)
      .then(JSON.parse)
      .catch(() => undefined);
    if (body === undefined) return;
    const isBatch = path.endsWith("/v1/batch");
    if (isBatch && this.batchStatus) return void response.writeHead(this.batchStatus).end("<html>");
    const [, name = "", methodName] = /\/([^/]*)\/call\/(.*)/.exec(path)?.map(decodeURIComponent) ?? [];
    const sharedFields = {
      timeout_ms: Number(headers["pindb-timeout-ms"]),
      read_only: headers["pindb-read-only"] === "true",
      quorum_read: headers["pindb-read"] === "quorum",
      traceparent: headers.traceparent as string | undefined,
      max_staleness_ms: parseNumber(headers["pindb-max-staleness-ms"]),
      min_sequence: parseNumber(headers["pindb-min-sequence"]),
    };
    const entries = isBatch
      ? (body as { calls: CallFields[] }).calls
      : [
          {
            name,
            method: methodName,
            arguments: body,
            idempotency_key: headers["idempotency-key"]?.toString(),
          },
        ];
    const unansweredCalls = new Set<Call>();
    response.on("close", () => unansweredCalls.forEach((call) => (call.isCancelled = true)));
    for (const [index, entry] of entries.entries()) {
      const answer: Call["answer"] = (status, fields, ownerUrl) => {
        if (call.isCancelled || !unansweredCalls.delete(call)) return;
        if (!isBatch)
          return void response
            .writeHead(status, ownerUrl ? { "pindb-owner-url": ownerUrl } : {})
            .end(JSON.stringify(fields));
        const value = status === 200 ? fields : { error: { status, ...(fields.error as object) } };
        response.write(`${JSON.stringify({ index, owner_url: ownerUrl, ...value })}\n`);
        if (unansweredCalls.size === 0) response.end();
      };
      const arrivalTime = performance.now();
      const call: Call = {
        ...sharedFields,
        ...entry,
        request,
        response,
        remotePort,
        arrivalTime,
        isCancelled: false,
        answer,
      };
      unansweredCalls.add(call);
    }
    for (const call of [...unansweredCalls]) {
      this.calls.push(call);
      this.handleCall(call);
    }
  }
}

export interface Fixture {
  language: string;
  startNode(handleCall: Handler, settings?: Settings): Promise<ScriptedNode>;
  startDriver(node: { url: string }, settings?: Partial<DriverConfig>): Driver;
}

/** Defines a test for each client and each of `protocols`. */
export function testScenario(
  name: string,
  protocols: Protocol[],
  runTest: (fixture: Fixture) => Promise<void>,
): void {
  for (const protocol of protocols) {
    testClients(`${name}, over ${protocol}`, (context, language) =>
      runTest({
        language,
        startNode: (handleCall, settings) => ScriptedNode.start(context, protocol, handleCall, settings),
        startDriver: ({ url }, settings) => new Driver(context, language, { urls: [url], ...settings }),
      }),
    );
  }
}

export const HTTP1: Protocol[] = ["HTTP/1.1"];
export const HTTP2: Protocol[] = ["HTTP/2"];
export const BOTH_PROTOCOLS = [...HTTP1, ...HTTP2];

export function repeatItem<Item>(count: number, createItem: (index: number) => Item): Item[] {
  return Array.from({ length: count }, (_, index) => createItem(index));
}
