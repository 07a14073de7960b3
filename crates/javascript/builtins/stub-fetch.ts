// Both ends of `stub.fetch`. A buffered body travels in the call. A streamed one stays on its node, and the call carries a
// handle with which the other end reads it.

import { Content } from "./body-content.ts";
import { bodyHost, type BodySink, type BodySource } from "./body-host.ts";
import { getContent } from "./body.ts";
import type { AbortController, AbortSignal } from "./events.ts";
import { host, loadModule } from "./host.ts";
import {
  LazySignal,
  type PackedMessage,
  packRequest,
  packResponse,
  peekSignal,
  raceWithSignal,
  REDIRECT_STATUSES,
  Request,
  type Response,
  unpackRequest,
  unpackResponse,
} from "./http.ts";
import { WORKER_CLASS } from "./namespace.ts";
import { addBackgroundWork, getSession, waitForOperation } from "./session.ts";

declare module "./host.ts" {
  interface LazyModules {
    "stub-fetch": typeof import("./stub-fetch.ts");
  }
}

/** The functions of `src/host/stub_bodies.rs`. */
interface StubBodyHost {
  /** False on a host without a stream router. */
  canExportBodies(): boolean;
  exportBody(body: PackedMessage["body"]): string;
  importBody(handle: string): BodySource;
  /** Whether every node accepts a GET request's body, and a handshake's `SIGNAL_HEADER` and `body_handle`. */
  hasProtocolV5(): boolean;
  /** Returns a source of which a whole read takes only a part of the heap. */
  limitBufferedBody(source: BodySource): BodySource;
  /** Ending the sink aborts the signal. */
  exportAbortSignal(): [sink: BodySink, handle: string];
  /** The source yields a chunk when the signal aborts. */
  watchAbortSignal(handle: string): BodySource;
}

interface StubMessage extends PackedMessage {
  bodyHandle?: string;
  /** In a request, whether the response may have a `bodyHandle`. */
  acceptsHandle?: boolean;
  /** In a request, the caller's signal until the response. */
  signalHandle?: string;
}

/** What an entity answers to a WebSocket's handshake. */
interface Handshake {
  status: number;
  headers: string[][];
  base64_body: string;
  /** Replaces `base64_body` if the body is streamed. */
  body_handle?: string;
}

/** Carries a handshake's `signalHandle`. No client can send it, because the name is invalid in HTTP and in `Headers`. */
export const SIGNAL_HEADER = ":signal";

export const stubBodyHost = host.loadExtension("stub-bodies") as StubBodyHost;

export async function bufferBody(source: BodySource): Promise<Uint8Array<ArrayBuffer>> {
  return new Content(stubBodyHost.limitBufferedBody(source)).readAll();
}

function exportMessage(message: StubMessage, acceptsHandle = false): StubMessage | Promise<StubMessage> {
  const { body } = message;
  if (body === undefined || body instanceof Uint8Array) return message;
  if (acceptsHandle) return { ...message, body: undefined, bodyHandle: stubBodyHost.exportBody(body) };
  return bufferBody(body).then((bytes) => ({ ...message, body: bytes }));
}

function importMessage(message: StubMessage): PackedMessage {
  const { bodyHandle } = message;
  return bodyHandle === undefined ? message : { ...message, body: stubBodyHost.importBody(bodyHandle) };
}

/** The exporter keeps a streamed body until its reader has finished or cancelled it. */
function cancelExport(handle: string | undefined): void {
  if (handle !== undefined) bodyHost.closeSource(stubBodyHost.importBody(handle));
}

/** Rejects as soon as the request's signal aborts, and then cancels the body whose handle `getHandle` returns. */
async function waitForReply<T>(
  reply: Promise<T>,
  request: Request,
  getHandle: (result: T) => string | undefined,
): Promise<T> {
  const signal = peekSignal(request);
  try {
    return await (signal ? raceWithSignal(reply, signal) : reply);
  } catch (error) {
    // After a disconnect, the Worker's request would otherwise end before the reply arrives.
    addBackgroundWork(reply.then(getHandle, () => undefined).then(cancelExport));
    throw error;
  }
}

/** Calls `send` with a handle through which `signal` reaches the entity until the reply. */
function sendWithSignal<T>(signal: AbortSignal, send: (signalHandle: string) => Promise<T>): Promise<T> {
  const [sink, signalHandle] = stubBodyHost.exportAbortSignal();
  const abort = (): void => bodyHost.endPipe(sink);
  signal.addEventListener("abort", abort);
  return send(signalHandle).finally(() => {
    signal.removeEventListener("abort", abort);
    cancelExport(signalHandle);
  });
}

/** The signal of an entity's request. It starts an operation only once the application uses it. */
export class CallerSignal {
  readonly lazySignal = new LazySignal(() => this.#createSignal());
  #controller: AbortController | undefined;
  #isAborted = false;
  #source: BodySource | undefined;
  #watch: Content | undefined;

  #createSignal(): AbortSignal {
    this.#controller = new (loadModule("events").AbortController)();
    if (this.#isAborted) this.abort();
    this.#readWatch();
    return this.#controller.signal;
  }

  abort(): void {
    this.#isAborted = true;
    this.#controller?.abort(new DOMException("The client has disconnected", "AbortError"));
  }

  /** Follows the signal of `handle` until the handler's `result` settles, and passes its value to `convertResponse`. */
  watchDuring(
    result: unknown,
    handle: string | undefined,
    convertResponse: (response: unknown) => unknown,
  ): unknown {
    const promise = result as PromiseLike<unknown> | undefined;
    if (typeof promise?.then !== "function") return convertResponse(result);
    if (handle !== undefined) this.#startWatch(handle);
    return promise.then(
      (response) => {
        this.#stopWatch();
        return convertResponse(response);
      },
      (error: unknown) => {
        this.#stopWatch();
        throw error;
      },
    );
  }

  #startWatch(handle: string): void {
    this.#source = stubBodyHost.watchAbortSignal(handle);
    this.#watch = new Content(this.#source);
    if (this.#controller) this.#readWatch();
  }

  #stopWatch(): void {
    this.#isAborted ||= this.#source !== undefined && bodyHost.takeReadyChunk(this.#source);
    this.#watch?.cancel();
    this.#source = this.#watch = undefined;
  }

  #readWatch(): void {
    if (this.#source === undefined) return;
    if (bodyHost.takeReadyChunk(this.#source)) return this.abort();
    this.#watch?.readChunk().then(
      ([chunk]) => chunk && this.abort(),
      () => undefined,
    );
  }
}

/** As on workerd, a body gets `Content-Length` or `Transfer-Encoding`, unless the caller has set one of them. */
function addFramingHeader(message: PackedMessage): PackedMessage {
  const { body, headers } = message;
  if (
    body === undefined ||
    headers.some(([name]) => name === "content-length" || name === "transfer-encoding")
  )
    return message;
  const length = body instanceof Uint8Array ? body.length : message.length;
  const header = length === undefined ? ["transfer-encoding", "chunked"] : ["content-length", `${length}`];
  return { ...message, headers: [...headers, header] };
}

/** Runs an entity's `fetch` handler for a stub, and returns the call's result. */
export function serveStubFetch(packed: unknown, invokeHandler: (request: Request) => unknown): unknown {
  const [message, signal] = [packed as StubMessage, new CallerSignal()];
  const request = unpackRequest(addFramingHeader(importMessage(message)), signal.lazySignal);
  return signal.watchDuring(invokeHandler(request), message.signalHandle, (response) =>
    exportMessage(
      packResponse(response, () => signal.abort()),
      message.acceptsHandle,
    ),
  );
}

async function openWebSocket(className: string, name: string, request: Request): Promise<Response> {
  const { url, headers } = packRequest(request);
  let operationId = 0;
  const sendHandshake = async (headers: string[][]): Promise<Handshake> => {
    operationId = loadModule("worker").workerHost.openEntitySocket(className, name, url, headers);
    return JSON.parse(await waitForOperation<string>(operationId)) as Handshake;
  };
  const signal = stubBodyHost.hasProtocolV5() ? peekSignal(request) : undefined;
  const reply = signal
    ? sendWithSignal(signal, (handle) => sendHandshake([...headers, [SIGNAL_HEADER, handle]]))
    : sendHandshake(headers);
  const handshake = await waitForReply(reply, request, (result) => result.body_handle);
  const webSocket = handshake.status === 101 ? loadModule("web-socket").createSocket({ operationId }) : null;
  let body: PackedMessage["body"];
  if (handshake.body_handle !== undefined) body = stubBodyHost.importBody(handshake.body_handle);
  else if (!webSocket) body = Uint8Array.fromBase64(handshake.base64_body);
  return unpackResponse({ ...handshake, url, body, webSocket }, request);
}

/**
 * `send` delivers a message to the entity, and returns its result. With `isRepeatable`, both bodies are buffered, so that
 * the stored result is whole.
 */
export async function fetchFromEntity(
  [className, name]: [string, string],
  request: Request,
  isRepeatable: boolean,
  send: (message: unknown) => Promise<unknown>,
): Promise<Response> {
  const { entityClass } = getSession();
  if (entityClass.name === WORKER_CLASS && request.headers.get("upgrade")?.toLowerCase() === "websocket")
    return openWebSocket(className, name, request);
  // The `Request` constructor of an older node throws for such a body.
  if (getContent(request) && ["GET", "HEAD"].includes(request.method) && !stubBodyHost.hasProtocolV5())
    request = new Request(request, { body: null });
  const acceptsHandle = !isRepeatable && stubBodyHost.canExportBodies();
  const message = exportMessage({ ...packRequest(request), acceptsHandle }, acceptsHandle);
  const signal = acceptsHandle ? peekSignal(request) : undefined;
  // Without an await, the call keeps its position among the caller's other calls.
  let reply: Promise<unknown>;
  if (message instanceof Promise) reply = message.then(send);
  else
    reply = signal
      ? sendWithSignal(signal, (signalHandle) => send({ ...message, signalHandle }))
      : send(message);
  const result = await waitForReply(reply as Promise<StubMessage>, request, ({ bodyHandle }) => bodyHandle);
  const response = unpackResponse({ ...importMessage(result), url: request.url }, request);
  if (
    request.redirect === "follow" &&
    REDIRECT_STATUSES.includes(response.status) &&
    response.headers.has("location") &&
    entityClass.isDurableObject
  )
    throw new TypeError('stub.fetch() does not follow redirects; pass the option redirect: "manual"');
  return response;
}
