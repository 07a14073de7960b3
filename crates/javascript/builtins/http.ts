// `Request` and `Response`.

import { Body, peekBytes, takeBytes } from "./body.ts";
import { TextEncoder } from "./encoding.ts";
import { AbortController, AbortSignal } from "./events.ts";
import { makeImmutable } from "./headers.ts";
import { host } from "./host.ts";
import { getSession, rejectOnAbort } from "./session.ts";
import { type PairsSource, URL } from "./url.ts";
import { convertToOptions, convertToText, defineTag, rejectFeature } from "./web-idl.ts";
import type { WebSocket } from "./web-socket.ts";

export const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const MAX_HEADERS_LENGTH = 1 << 20;
const NULL_BODY_STATUSES = [101, 204, 205, 304];
const METHODS =
  `GET HEAD POST PUT DELETE PATCH PURGE OPTIONS TRACE COPY LOCK MKCOL MOVE PROPFIND PROPPATCH SEARCH UNLOCK
  ACL REPORT MKACTIVITY CHECKOUT MERGE MSEARCH NOTIFY SUBSCRIBE UNSUBSCRIBE QUERY BAN`.split(/\s+/);

export interface RequestOptions {
  method?: string;
  headers?: PairsSource;
  body?: unknown;
  redirect?: string;
  signal?: AbortSignal | null;
  cache?: string;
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

/** A message as plain data, for a structured clone or the host. */
interface PackedMessage {
  url: string;
  headers: string[][];
  body: Uint8Array | undefined;
}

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
  #signal: AbortSignal | null | undefined;

  constructor(input: Request | URL | string, options?: RequestOptions) {
    const original = input instanceof Request ? input : undefined;
    const {
      body = takeBytes(original?.body ?? null),
      headers = original?.headers,
      method = original?.method ?? "GET",
      redirect = original?.redirect ?? "follow",
      signal = original?.signal,
      cache = original?.cache,
      cf = original?.cf,
      integrity,
    } = convertToOptions(options);
    super(body, headers);
    if (integrity) rejectFeature("the option integrity");
    if (signal !== undefined && signal !== null && !(signal instanceof AbortSignal))
      throw new TypeError("signal must be an AbortSignal");
    this.#url = original?.url ?? new URL(input).href;
    this.#method = requireOneOf("method", `${method}`.toUpperCase(), METHODS);
    this.#redirect = requireOneOf("redirect", `${redirect}`.toLowerCase(), ["follow", "manual", "error"]);
    this.#cache =
      cache === undefined ? undefined : requireOneOf("cache", `${cache}`, ["no-store", "no-cache"]);
    this.#cf = cf;
    this.#signal = signal;
    if (this.body && ["GET", "HEAD"].includes(this.#method))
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
    return (this.#signal ??= new AbortController().signal);
  }

  clone(): Request {
    return new Request(this, { body: peekBytes(this.body) });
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
    const response = new Response(new TextEncoder().encode(`${JSON.stringify(value)}`), options);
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
    if (forbidsBody && peekBytes(new Body(body, undefined).body)?.length)
      throw new TypeError(`a response with the status ${status} cannot have a body`);
    super(forbidsBody ? null : body, headers);
    this.#status = status;
    this.#statusText = convertToText(statusText);
    if (/[^\t -~\x80-\uffff]/.test(this.#statusText))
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
    const response = new Response(peekBytes(this.body), this);
    origins.set(response, origins.get(this));
    return response;
  }
}

defineTag(Request);
defineTag(Response);

function packMessage(message: Request | Response): PackedMessage {
  const headers = [...message.headers];
  // The host copies the headers outside the isolate's heap.
  if (headers.reduce((length, [name, value]) => length + name.length + value.length, 0) > MAX_HEADERS_LENGTH)
    throw new TypeError(`the headers of a message have at most ${MAX_HEADERS_LENGTH} characters`);
  return { url: message.url, headers, body: takeBytes(message.body) };
}

function markReceived<T extends Body>(message: T): T {
  if (getSession().entityClass.isDurableObject) makeImmutable(message.headers);
  return message;
}

export function packRequest(request: Request): PackedMessage & { method: string; cf?: object } {
  request.signal.throwIfAborted();
  return { ...packMessage(request), method: request.method, cf: request.cf };
}

export function unpackRequest(packed: unknown): Request {
  const message = packed as PackedMessage;
  return markReceived(new Request(message.url.split("#")[0], { ...message, redirect: "manual" }));
}

export function requireResponse(value: unknown): Response {
  if (!(value instanceof Response)) throw new TypeError("the fetch() handler must return a Response");
  return value;
}

export function packResponse(value: unknown): PackedMessage & ResponseOptions {
  const response = requireResponse(value);
  if (response.webSocket) throw new TypeError("a WebSocket cannot be returned to another entity");
  return {
    ...packMessage(response),
    status: response.status,
    statusText: response.statusText || host.getStatusText(response.status),
  };
}

export function unpackResponse(packed: unknown, request: Request): Response {
  const message = packed as PackedMessage;
  const response = new Response(request.method === "HEAD" ? null : message.body, message);
  if (request.redirect === "error" && REDIRECT_STATUSES.includes(response.status))
    throw new TypeError("fetch failed: the response is a redirect");
  origins.set(response, {
    url: message.url.split("#")[0],
    isRedirected: message.url.split("#")[0] !== request.url.split("#")[0],
  });
  return markReceived(response);
}

/** Implements `stub.fetch`. `send` delivers a packed request to the entity, and returns its packed response. */
export async function fetchFromEntity(
  request: Request,
  send: (packed: unknown) => Promise<unknown>,
): Promise<Response> {
  const reply = await raceWithSignal(send(packRequest(request)), request.signal);
  const response = unpackResponse({ ...(reply as object), url: request.url }, request);
  if (
    request.redirect === "follow" &&
    REDIRECT_STATUSES.includes(response.status) &&
    response.headers.has("location") &&
    getSession().entityClass.isDurableObject
  )
    throw new TypeError('stub.fetch() does not follow redirects; pass the option redirect: "manual"');
  return response;
}

/** Rejects as soon as `signal` aborts, and then calls `cancel`. */
export function raceWithSignal<T>(promise: Promise<T>, signal: AbortSignal, cancel?: () => void): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = rejectOnAbort(signal, reject, cancel);
    void promise.then(resolve, reject).then(() => signal.removeEventListener("abort", abort));
  });
}
