// The body of a `Request` or `Response`. It is buffered, and its stream has one chunk.

import { TextDecoder, TextEncoder } from "./encoding.ts";
import { Headers } from "./headers.ts";
import { viewBytes } from "./host.ts";
import { type PairsSource, URLSearchParams } from "./url.ts";
import { convertToOptions, convertToText, defineTag, rejectFeature } from "./web-idl.ts";

interface Content {
  bytes: Uint8Array;
  isUsed?: boolean;
  isLocked?: boolean;
}

const contents = new WeakMap<BodyStream, Content>();

function getUnusedContent(stream: BodyStream): Content {
  const content = contents.get(stream) as Content;
  if (content.isUsed || content.isLocked)
    throw new TypeError("the body has already been read; call clone() to read it twice");
  return content;
}

export function peekBytes(stream: BodyStream | null): Uint8Array | undefined {
  return stream ? getUnusedContent(stream).bytes : undefined;
}

export function takeBytes(stream: BodyStream | null): Uint8Array | undefined {
  return stream ? Object.assign(getUnusedContent(stream), { isUsed: true, isLocked: true }).bytes : undefined;
}

/** The part of `ReadableStream` that reads. */
class BodyStream {
  readonly #content: Content;

  constructor(bytes: Uint8Array) {
    this.#content = { bytes };
    contents.set(this, this.#content);
  }

  get locked(): boolean {
    return this.#content.isLocked ?? false;
  }

  async cancel(): Promise<void> {
    const reader = this.getReader();
    void reader.cancel();
    reader.releaseLock();
  }

  getReader(options?: {
    mode?: string;
  }): ReadableStreamDefaultReader<Uint8Array> & { [Symbol.toStringTag]: string } {
    if (convertToOptions(options).mode !== undefined) rejectFeature("the option mode");
    if (this.locked) throw new TypeError("the stream is locked to a reader");
    const content = Object.assign(this.#content, { isLocked: true }) as Content;
    const closure = Promise.withResolvers<undefined>();
    return {
      [Symbol.toStringTag]: "ReadableStreamDefaultReader",
      closed: closure.promise,
      async read() {
        const hasChunk = !content.isUsed && content.bytes.length > 0;
        content.isUsed = true;
        if (hasChunk) return { value: content.bytes, done: false };
        closure.resolve(undefined);
        return { value: undefined, done: true };
      },
      async cancel() {
        content.isUsed = true;
        closure.resolve(undefined);
      },
      releaseLock: () => void (content.isLocked = false),
    };
  }

  values(options?: object): AsyncGenerator<Uint8Array> {
    const reader = this.getReader(options);
    return (async function* readChunks() {
      const { done, value } = await reader.read();
      reader.releaseLock();
      if (!done) yield value;
    })();
  }

  [Symbol.asyncIterator](): AsyncGenerator<Uint8Array> {
    return this.values();
  }
}

defineTag(BodyStream, "ReadableStream");

export class Body {
  readonly #headers: Headers;
  readonly #stream: BodyStream | null = null;

  constructor(body: unknown, headers: PairsSource | undefined) {
    this.#headers = new Headers(headers);
    if (body instanceof BodyStream) {
      getUnusedContent(body);
      this.#stream = body;
    } else if (body instanceof ArrayBuffer || ArrayBuffer.isView(body)) {
      this.#stream = new BodyStream(viewBytes(body).slice());
    } else if (body !== undefined && body !== null) {
      // workerd streams these, so their string form would be a wrong body.
      if (
        typeof body === "object" &&
        (Symbol.asyncIterator in body || Symbol.iterator in body) &&
        !(body instanceof URLSearchParams)
      )
        rejectFeature("an iterable as a body");
      this.#stream = new BodyStream(new TextEncoder().encode(convertToText(body)));
      const mediaType = body instanceof URLSearchParams ? "application/x-www-form-urlencoded" : "text/plain";
      if (!this.#headers.has("content-type")) this.#headers.set("content-type", `${mediaType};charset=UTF-8`);
    }
  }

  get headers(): Headers {
    return this.#headers;
  }

  get body(): BodyStream | null {
    return this.#stream;
  }

  get bodyUsed(): boolean {
    return this.#stream !== null && contents.get(this.#stream)?.isUsed === true;
  }

  async bytes(): Promise<Uint8Array> {
    return takeBytes(this.#stream) ?? new Uint8Array();
  }

  async arrayBuffer(): Promise<ArrayBufferLike> {
    return (await this.bytes()).buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(takeBytes(this.#stream));
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }
}
