// `Request` and `Response`.

import { Content, type SendCallbacks } from "./body-content.ts";
import { type BodySource, encodeText, type HostBody } from "./body-host.ts";
import { Body, copyContent, extractContent, getContent } from "./body.ts";
import type { AbortSignal } from "./events.ts";
import { createReceivedHeaders, listHeaderPairs } from "./headers.ts";
import { host, loadModule } from "./host.ts";
import { getSession, rejectOnAbort } from "./session.ts";
import { type PairsSource, URL } from "./url.ts";
import { convertToOptions, convertToText, defineTag, rejectFeature } from "./web-idl.ts";
import type { WebSocket } from "./web-socket.ts";

export const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const MAX_HEADERS_LENGTH = 1 << 20;
const NULL_BODY_STATUSES = [101, 204, 205, 304];
export const METHODS =
  `GET HEAD POST PUT DELETE PATCH PURGE OPTIONS TRACE COPY LOCK MKCOL MOVE PROPFIND PROPPATCH SEARCH UNLOCK
  ACL REPORT MKACTIVITY CHECKOUT MERGE MSEARCH NOTIFY SUBSCRIBE UNSUBSCRIBE QUERY BAN`.split(/\s+/);

export interface RequestOptions {
  method?: string;
  headers?: PairsSource;
  body?: unknown;
  redirect?: string;
  signal?: AbortSignal | LazySignal | null;
  cache?: string;
  encodeResponseBody?: string;
  integrity?: string;
  cf?: object;
}

interface ResponseOptions {
  status?: number;
  statusText?: string;
  headers?: PairsSource;
  webSocket?: WebSocket | null;
  cf?: object;
}

/** A message for the host. Unless its body is streamed, it can also be cloned. Header names are in lower case. */
export interface PackedMessage {
  url: string;
  headers: string[][];
  body: HostBody;
  /** The length of a streamed body, if it is known. */
  length?: number;
}

export type PackedRequest = PackedMessage & { method: string; cf?: object };

export type PackedResponse = PackedMessage & {
  status: number;
  statusText: string;
  webSocket?: WebSocket | null;
};

/** Marks the options that the host has provided. They are not validated, and their `headers` is not copied. */
const RECEIVED = Symbol("received");

/** The signals of entities' requests. As on workerd, they do not abort the requests that an entity sends. */
const callerSignals = new WeakSet<AbortSignal>();

/** The signal of an entity's request, which costs nothing until it is used. */
export class LazySignal {
  readonly #createSignal: () => AbortSignal;
  #signal: AbortSignal | undefined;

  constructor(createSignal: () => AbortSignal) {
    this.#createSignal = createSignal;
  }

  getSignal(): AbortSignal {
    if (this.#signal === undefined) callerSignals.add((this.#signal = this.#createSignal()));
    return this.#signal;
  }
}

/** Returns the signal that aborts the sending of `request`, if it has one. */
export let peekSignal: (request: Request) => AbortSignal | undefined;

/** Whether the request has the option `encodeResponseBody: "manual"`. */
export let keepsResponseEncoding: (request: Request) => boolean;

function requireOneOf(name: string, value: string, allowedValues: string[]): string {
  if (!allowedValues.includes(value))
    throw new TypeError(`${name} must be one of ${allowedValues.join(", ")}, not "${value}"`);
  return value;
}

export class Request extends Body {
  readonly #url: string;
  readonly #method: string;
  readonly #redirect: string;
  readonly #cache: string | undefined;
  readonly #cf: object | undefined;
  readonly #encodeResponseBody: string | undefined;
  #signal: AbortSignal | LazySignal | null | undefined;

  static {
    keepsResponseEncoding = (request) => request.#encodeResponseBody === "manual";
    peekSignal = (request) => {
      const signal = request.#signal;
      return !signal || signal instanceof LazySignal || callerSignals.has(signal) ? undefined : signal;
    };
  }

  constructor(input: Request | URL | string, options?: RequestOptions) {
    const original = input instanceof Request ? input : undefined;
    const isReceived = typeof options === "object" && options !== null && RECEIVED in options;
    const {
      body = original && getContent(original)?.transfer(),
      headers = original?.headers,
      method = original?.method ?? "GET",
      redirect = original?.redirect ?? "follow",
      signal = original && original.#signal,
      cache = original?.cache,
      cf = original?.cf,
      // As on workerd, it does not come from `input`.
      encodeResponseBody = options instanceof Request ? options.#encodeResponseBody : undefined,
      integrity,
    } = convertToOptions(options);
    const optionsContent = options instanceof Request ? getContent(options) : undefined;
    const isFromStream = optionsContent?.isFromStream ?? false;
    super(body, headers, isReceived);
    // `options.body` is a stream also if that request has a buffered body.
    if (optionsContent) optionsContent.isFromStream = isFromStream;
    if (integrity) rejectFeature("the option integrity");
    const hasSignal = signal !== undefined && signal !== null;
    if (hasSignal && !(signal instanceof LazySignal || signal instanceof loadModule("events").AbortSignal))
      throw new TypeError("signal must be an AbortSignal");
    this.#url = isReceived ? (input as string) : (original?.url ?? new URL(input).href);
    this.#method = requireOneOf("method", `${method}`.toUpperCase(), METHODS);
    this.#redirect = requireOneOf("redirect", `${redirect}`.toLowerCase(), ["follow", "manual", "error"]);
    this.#cache =
      cache === undefined ? undefined : requireOneOf("cache", `${cache}`, ["no-store", "no-cache"]);
    this.#encodeResponseBody =
      encodeResponseBody === undefined
        ? undefined
        : requireOneOf("encodeResponseBody", `${encodeResponseBody}`, ["automatic", "manual"]);
    this.#cf = cf;
    this.#signal = signal;
    if (isReceived || !getContent(this) || !["GET", "HEAD"].includes(this.#method)) return;
    // Only a copy of a received request keeps such a body.
    const source = options instanceof Request ? options : original;
    if (source?.method !== this.#method || !getContent(source))
      throw new TypeError(`a ${this.#method} request cannot have a body`);
  }

  get url(): string {
    return this.#url;
  }

  get method(): string {
    return this.#method;
  }

  get redirect(): string {
    return this.#redirect;
  }

  get cache(): string | undefined {
    return this.#cache;
  }

  get cf(): object | undefined {
    return this.#cf;
  }

  get signal(): AbortSignal {
    const signal = (this.#signal ??= new (loadModule("events").AbortController)().signal);
    return signal instanceof LazySignal ? signal.getSignal() : signal;
  }

  clone(): Request {
    return new Request(this, { body: copyContent(this) });
  }
}

for (const [name, value] of Object.entries({ fetcher: null, integrity: "", keepalive: false }))
  Object.defineProperty(Request.prototype, name, { value, configurable: true });

/** Where each received response came from. */
const origins = new WeakMap<Response, { url: string; isRedirected: boolean } | undefined>();

export class Response extends Body {
  #status: number;
  readonly #statusText: string;
  readonly #webSocket: WebSocket | null;
  readonly #cf: object | undefined;

  static json(value: unknown, options?: ResponseOptions): Response {
    const response = new Response(new Content(encodeText(`${JSON.stringify(value)}`)), options);
    if (!response.headers.has("content-type")) response.headers.set("content-type", "application/json");
    return response;
  }

  static redirect(url: URL | string, status = 302): Response {
    if (!REDIRECT_STATUSES.includes(status | 0)) throw new RangeError(`${status} is not a redirect status`);
    return new Response(null, { status, headers: { location: new URL(url).href } });
  }

  static error(): Response {
    const response = new Response();
    response.#status = 0;
    return response;
  }

  constructor(body?: unknown, options?: ResponseOptions) {
    const {
      status: statusValue = 200,
      statusText = "",
      headers,
      webSocket = null,
      cf,
    } = convertToOptions(options);
    const status = statusValue | 0;
    if (webSocket ? status !== 101 : !(status >= 200 && status <= 599)) {
      throw new RangeError(`the status must be 200 to 599, or 101 with a webSocket, not ${status}`);
    }
    const forbidsBody = NULL_BODY_STATUSES.includes(status);
    if (forbidsBody) {
      const [content] = extractContent(body);
      if (content && content.bytes?.length !== 0)
        throw new TypeError(`a response with the status ${status} cannot have a body`);
    }
    super(
      forbidsBody ? null : body,
      headers,
      typeof options === "object" && options !== null && RECEIVED in options,
    );
    this.#status = status;
    this.#statusText = convertToText(statusText);
    if (this.#statusText && /[^\t -~\x80-\uffff]/.test(this.#statusText))
      throw new TypeError("statusText contains a control character");
    this.#webSocket = webSocket;
    this.#cf = cf;
  }

  get status(): number {
    return this.#status;
  }

  get statusText(): string {
    return this.#statusText;
  }

  get webSocket(): WebSocket | null {
    return this.#webSocket;
  }

  get cf(): object | undefined {
    return this.#cf;
  }

  get ok(): boolean {
    return this.#status >= 200 && this.#status <= 299;
  }

  get type(): string {
    return this.#status === 0 ? "error" : "default";
  }

  get url(): string {
    return origins.get(this)?.url ?? "";
  }

  get redirected(): boolean {
    return origins.get(this)?.isRedirected ?? false;
  }

  clone(): Response {
    if (this.#webSocket) throw new TypeError("a response with a webSocket cannot be cloned");
    const response = new Response(copyContent(this), this);
    origins.set(response, origins.get(this));
    return response;
  }
}

defineTag(Request);
defineTag(Response);

/** Nothing can catch the failure of a response's stream. */
function reportUncaughtError(error: unknown): void {
  void Promise.reject(error);
}

function packMessage(message: Request | Response, callbacks: SendCallbacks): PackedMessage {
  const headers = listHeaderPairs(message.headers);
  // The host copies the headers outside the isolate's heap.
  if (headers.reduce((length, pair) => length + pair[0].length + pair[1].length, 0) > MAX_HEADERS_LENGTH)
    throw new TypeError(`the headers of a message have at most ${MAX_HEADERS_LENGTH} characters`);
  const content = getContent(message);
  const packed: PackedMessage = { url: message.url, headers, body: content?.send(callbacks) };
  if (content?.length !== undefined) packed.length = content.length;
  return packed;
}

/** Returns the options with which a constructor takes over the headers and the body of `message`. */
function createReceivedOptions({
  headers,
  body,
  length,
}: PackedMessage): RequestOptions & { body?: Content } {
  return {
    [RECEIVED]: true,
    // As on workerd, the headers of a received message are immutable.
    headers: createReceivedHeaders(headers, getSession().entityClass.isDurableObject),
    body: body
      ? new Content(body, undefined, body instanceof Uint8Array ? undefined : (length ?? undefined), true)
      : undefined,
  } as RequestOptions & { body?: Content };
}

/** `onError` receives a failure of the body's stream. */
export function packRequest(
  request: Request,
  onError: (error: unknown) => void = () => undefined,
): PackedRequest {
  peekSignal(request)?.throwIfAborted();
  return Object.assign(packMessage(request, { onError }), { method: request.method, cf: request.cf });
}

export function unpackRequest(packed: unknown, signal?: AbortSignal | LazySignal): Request {
  const message = packed as PackedRequest;
  const { method, cf } = message;
  const options = Object.assign(createReceivedOptions(message), { method, cf, signal, redirect: "manual" });
  return new Request(removeFragment(message.url), options);
}

function removeFragment(url: string): string {
  return url.split("#", 1)[0];
}

export function requireResponse(value: unknown): Response {
  if (!(value instanceof Response)) throw new TypeError("the fetch() handler must return a Response");
  return value;
}

/** `onCancel` runs if the receiver cancels the body's stream. */
export function packResponse(value: unknown, onCancel?: () => void): PackedResponse {
  const response = requireResponse(value);
  if (response.webSocket) throw new TypeError("a WebSocket cannot be returned to another entity");
  const { status, statusText } = response;
  const message = packMessage(response, { onError: reportUncaughtError, onCancel });
  return Object.assign(message, { status, statusText: statusText || host.getStatusText(status) });
}

export function unpackResponse(packed: unknown, request: Request): Response {
  const message = packed as PackedResponse;
  const { status, statusText, webSocket } = message;
  const options = Object.assign(createReceivedOptions(message), { status, statusText, webSocket });
  const hasBody = request.method !== "HEAD" && !NULL_BODY_STATUSES.includes(status);
  const response = new Response(hasBody ? options.body : null, options);
  if (request.redirect === "error" && REDIRECT_STATUSES.includes(status))
    throw new TypeError("fetch failed: the response is a redirect");
  const [signal, url] = [peekSignal(request), removeFragment(message.url)];
  if (signal && hasBody && !options.body?.bytes) options.body?.setAbortSignal(signal);
  origins.set(response, { url, isRedirected: url !== removeFragment(request.url) });
  return response;
}

/** Buffers the body of a handshake's `result`, if that is streamed and a node of the cluster cannot import it. */
export function bufferResponse(result: unknown): unknown {
  if (result instanceof Promise) return result.then(bufferResponse);
  if (!(result instanceof Response) || !isStreamed(result)) return result;
  const { bufferBody, stubBodyHost } = loadModule("stub-fetch");
  if (stubBodyHost.hasProtocolV5()) return result;
  return bufferBody(packResponse(result).body as BodySource).then((bytes) => new Response(bytes, result));
}

export function isStreamed(message: Body): boolean {
  const content = getContent(message);
  return content !== undefined && content.bytes === undefined;
}

/** Rejects as soon as `signal` aborts, and then calls `cancel`. */
export function raceWithSignal<T>(promise: Promise<T>, signal: AbortSignal, cancel?: () => void): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = rejectOnAbort(signal, reject, cancel);
    void promise.then(resolve, reject).then(() => signal.removeEventListener("abort", abort));
  });
}
