// What `Request` and `Response` share: the headers and the body.

import { Content } from "./body-content.ts";
import { bodyHost, encodeText } from "./body-host.ts";
import { Headers } from "./headers.ts";
import { loadModule, viewBytes } from "./host.ts";
import { type PairsSource, URLSearchParams } from "./url.ts";
import { convertToText } from "./web-idl.ts";
import type { Blob } from "./web/blob.ts";
import type { FormData } from "./web/form-data.ts";
import type { ReadableStream } from "./web/streams.ts";

declare module "./host.ts" {
  interface LazyModules {
    "web/blob": typeof import("./web/blob.ts");
    "web/body-pump": typeof import("./web/body-pump.ts");
    "web/body-streams": typeof import("./web/body-streams.ts");
    "web/form-data": typeof import("./web/form-data.ts");
    "web/multipart": typeof import("./web/multipart.ts");
    "web/streams": typeof import("./web/streams.ts");
  }
}

/** Returns the content of a constructor's argument `body`, and its default `Content-Type`. */
export function extractContent(body: unknown): [content?: Content, mediaType?: string] {
  if (body === undefined || body === null) return [];
  if (typeof body === "object") {
    if (body instanceof Content) return [body];
    if (body instanceof ArrayBuffer || ArrayBuffer.isView(body))
      return [new Content(viewBytes(body).slice())];
    if (body instanceof URLSearchParams)
      return [new Content(encodeText(`${body}`)), "application/x-www-form-urlencoded;charset=UTF-8"];
    // The tag keeps other values from loading these modules.
    const tag: unknown = Reflect.get(body, Symbol.toStringTag);
    if ((tag === "Blob" || tag === "File") && body instanceof loadModule("web/blob").Blob)
      return [new Content(loadModule("web/blob").getBlobBytes(body).slice()), body.type];
    if (tag === "FormData" && body instanceof loadModule("web/form-data").FormData) {
      const [bytes, mediaType] = loadModule("web/multipart").formatMultipart(body);
      return [new Content(bytes), mediaType];
    }
    if (Symbol.asyncIterator in body || Symbol.iterator in body)
      return [loadModule("web/body-streams").extractStreamContent(body)];
  }
  return [new Content(encodeText(convertToText(body))), "text/plain;charset=UTF-8"];
}

export let getContent: (body: Body) => Content | undefined;

/** Returns a copy of the content, which `body` keeps. */
export let copyContent: (body: Body) => Content | undefined;

export class Body {
  readonly #headers: Headers;
  #content: Content | undefined;

  static {
    getContent = (body) => body.#content;
    copyContent = (body) => {
      const [content, copy] = body.#content?.tee() ?? [];
      body.#content = content;
      return copy;
    };
  }

  /** With `ownsHeaders`, `headers` is a `Headers` that nothing else uses. */
  constructor(body: unknown, headers: PairsSource | undefined, ownsHeaders = false) {
    this.#headers = ownsHeaders ? (headers as Headers) : new Headers(headers);
    const extracted = extractContent(body);
    this.#content = extracted[0];
    if (extracted[1] && (headers === undefined || !this.#headers.has("content-type")))
      this.#headers.set("content-type", extracted[1]);
  }

  get headers(): Headers {
    return this.#headers;
  }

  get body(): ReadableStream | null {
    return this.#content?.stream ?? null;
  }

  get bodyUsed(): boolean {
    return this.#content?.isUsed ?? false;
  }

  /** A buffered body is converted at once. */
  #read<T>(convert: (bytes: Uint8Array<ArrayBuffer>) => T): T | Promise<T> {
    const bytes = this.#content?.readAll() ?? new Uint8Array();
    return bytes instanceof Promise ? bytes.then(convert) : convert(bytes);
  }

  async bytes(): Promise<Uint8Array> {
    return this.#read((bytes) => bytes);
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this.#read((bytes) => bytes.buffer);
  }

  async text(): Promise<string> {
    return this.#read(bodyHost.decodeText);
  }

  async json(): Promise<unknown> {
    return this.#read((bytes) => JSON.parse(bodyHost.decodeText(bytes)) as unknown);
  }

  async blob(): Promise<Blob> {
    const type = this.#headers.get("content-type") ?? "";
    return this.#read((bytes) => loadModule("web/blob").createBlob(bytes, type));
  }

  async formData(): Promise<FormData> {
    const type = this.#headers.get("content-type") ?? "";
    return this.#read((bytes) => loadModule("web/multipart").parseFormData(bytes, type));
  }
}
