// `Headers`, `Request` and `Response`. Bodies are buffered, not streamed.

import { TextDecoder, TextEncoder } from "./encoding.ts";
import type { AbortSignal } from "./events.ts";
import { viewBytes } from "./host.ts";
import { PairCollection, type PairsSource, URL, URLSearchParams } from "./url.ts";
import type { WebSocket } from "./web-socket.ts";

export interface RequestOptions {
  method?: string;
  headers?: PairsSource;
  body?: unknown;
  redirect?: string;
  signal?: AbortSignal;
}

interface ResponseOptions {
  status?: number;
  statusText?: string;
  headers?: PairsSource;
  webSocket?: WebSocket | null;
}

/** A message as plain data, for a structured clone or the host. */
interface PackedMessage {
  url: string;
  headers: string[][];
  body: Uint8Array | undefined;
}

function normalizeHeaderName(name: string): string {
  if (!/^[\w!#$%&'*+.^`|~-]+$/.test(name)) throw new TypeError(`"${name}" is not a valid header name`);
  return String(name).toLowerCase();
}

export class Headers extends PairCollection {
  readonly #values = new Map<string, string[]>();

  constructor(source: PairsSource = []) {
    super();
    this.appendAll(source);
  }

  append(name: string, value: string): void {
    const key = normalizeHeaderName(name);
    const text = String(value).trim();
    if (/[\0\r\n]/.test(text))
      throw new TypeError(`the value of the header ${name} contains a line break or NUL`);
    this.#values.set(key, [...(this.#values.get(key) ?? []), text]);
  }

  set(name: string, value: string): void {
    this.delete(name);
    this.append(name, value);
  }

  delete(name: string): void {
    this.#values.delete(normalizeHeaderName(name));
  }

  get(name: string): string | null {
    return this.#values.get(normalizeHeaderName(name))?.join(", ") ?? null;
  }

  getSetCookie(): string[] {
    return [...(this.#values.get("set-cookie") ?? [])];
  }

  has(name: string): boolean {
    return this.#values.has(normalizeHeaderName(name));
  }

  *entries(): Generator<[string, string], undefined> {
    for (const name of [...this.#values.keys()].sort()) {
      for (const value of name === "set-cookie" ? this.getSetCookie() : [this.get(name)]) {
        if (value !== null) yield [name, value];
      }
    }
  }
}

const bodies = new WeakMap<Message, Uint8Array>();

function peekBody(message: Message): Uint8Array | undefined {
  if (message.bodyUsed) throw new TypeError("the body has already been read; call clone() to read it twice");
  return bodies.get(message);
}

function takeBody(message: Message): Uint8Array | undefined {
  const body = peekBody(message);
  message.bodyUsed = body !== undefined;
  return body;
}

class Message {
  readonly headers: Headers;
  bodyUsed = false;

  constructor(body: unknown, headers: PairsSource | undefined) {
    this.headers = new Headers(headers);
    if (body instanceof ArrayBuffer || ArrayBuffer.isView(body)) {
      bodies.set(this, viewBytes(body).slice());
    } else if (body !== undefined && body !== null) {
      bodies.set(this, new TextEncoder().encode(body as string));
      const mediaType = body instanceof URLSearchParams ? "application/x-www-form-urlencoded" : "text/plain";
      if (!this.headers.has("content-type")) this.headers.set("content-type", `${mediaType};charset=UTF-8`);
    }
  }

  /** The bytes, where the standard has a stream, so that `new Response(other.body)` works. */
  get body(): Uint8Array | null {
    return bodies.get(this) ?? null;
  }

  async bytes(): Promise<Uint8Array> {
    return takeBody(this) ?? new Uint8Array();
  }

  async arrayBuffer(): Promise<ArrayBufferLike> {
    return (await this.bytes()).buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(takeBody(this));
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }

  get [Symbol.toStringTag](): string {
    return this.constructor.name;
  }
}

export class Request extends Message {
  readonly url: string;
  readonly method: string;
  readonly redirect: string;
  readonly signal: AbortSignal | undefined;

  constructor(input: Request | URL | string, options: RequestOptions = {}) {
    const original = input instanceof Request ? input : undefined;
    super(options.body ?? (original && takeBody(original)), options.headers ?? original?.headers);
    this.url = original?.url ?? new URL(input).href;
    this.method = (options.method ?? original?.method ?? "GET").toUpperCase();
    this.redirect = options.redirect ?? original?.redirect ?? "follow";
    this.signal = options.signal ?? original?.signal;
    if (this.body && ["GET", "HEAD"].includes(this.method))
      throw new TypeError(`a ${this.method} request cannot have a body`);
  }

  clone(): Request {
    return new Request(this, { body: peekBody(this) });
  }
}

export class Response extends Message {
  readonly status: number;
  readonly statusText: string;
  readonly webSocket: WebSocket | null;
  url = "";
  redirected = false;

  static json(value: unknown, options: ResponseOptions = {}): Response {
    const response = new Response(new TextEncoder().encode(JSON.stringify(value)), options);
    if (!response.headers.has("content-type")) response.headers.set("content-type", "application/json");
    return response;
  }

  static redirect(url: URL | string, status = 302): Response {
    return new Response(null, { status, headers: { location: new URL(url).href } });
  }

  constructor(
    body?: unknown,
    { status = 200, statusText = "", headers, webSocket = null }: ResponseOptions = {},
  ) {
    super(body, headers);
    if (webSocket ? status !== 101 : !(status >= 200 && status <= 599)) {
      throw new RangeError(`the status must be 200 to 599, or 101 with a webSocket, not ${status}`);
    }
    this.status = status;
    this.statusText = statusText;
    this.webSocket = webSocket;
  }

  get ok(): boolean {
    return this.status >= 200 && this.status <= 299;
  }

  clone(): Response {
    return Object.assign(new Response(peekBody(this), this), { url: this.url, redirected: this.redirected });
  }
}

function packMessage(message: Request | Response): PackedMessage {
  return { url: message.url, headers: [...message.headers], body: takeBody(message) };
}

export function packRequest(request: Request): PackedMessage & { method: string } {
  return { ...packMessage(request), method: request.method };
}

export function unpackRequest(packed: unknown): Request {
  return new Request((packed as PackedMessage).url, packed as PackedMessage);
}

export function requireResponse(value: unknown): Response {
  if (!(value instanceof Response)) throw new TypeError("the fetch() handler must return a Response");
  return value;
}

export function packResponse(value: unknown): PackedMessage & ResponseOptions {
  const response = requireResponse(value);
  if (response.webSocket) throw new TypeError("a WebSocket cannot be returned to another entity");
  return { ...packMessage(response), status: response.status, statusText: response.statusText };
}

export function unpackResponse(packed: unknown): Response {
  const message = packed as PackedMessage;
  return Object.assign(new Response(message.body, message), { url: message.url });
}
