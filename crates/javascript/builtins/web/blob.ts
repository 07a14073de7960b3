// `Blob` and `File`. Their bytes are in the isolate's heap.

import { bodyHost, concatenateBytes, encodeText } from "../body-host.ts";
import { loadModule, viewBytes } from "../host.ts";
import { convertToOptions, convertToText, defineTag } from "../web-idl.ts";
import type { ReadableStream } from "./streams.ts";

type Bytes = Uint8Array<ArrayBuffer>;

const STREAM_CHUNK_BYTES = 64 << 10;

/** The result must not be changed. */
export let getBlobBytes: (blob: Blob) => Bytes;

/** Takes `bytes` over, without a copy. */
export let createBlob: (bytes: Bytes, type: string) => Blob;

function convertPart(part: unknown): Uint8Array {
  if (part instanceof Blob) return getBlobBytes(part);
  if (part instanceof ArrayBuffer || ArrayBuffer.isView(part)) return viewBytes(part);
  return encodeText(convertToText(part));
}

function normalizeType(type: unknown = ""): string {
  return /[^ -~]/.test(`${type}`) ? "" : `${type}`.toLowerCase();
}

export class Blob {
  #bytes: Bytes;
  #type: string;

  static {
    defineTag(this);
    getBlobBytes = (blob) => blob.#bytes;
    createBlob = (bytes, type) => {
      const blob = new Blob();
      [blob.#bytes, blob.#type] = [bytes, type];
      return blob;
    };
  }

  constructor(parts: Iterable<unknown> = [], options?: { type?: unknown }) {
    if (
      typeof parts !== "object" ||
      parts === null ||
      !(Symbol.iterator in parts) ||
      ArrayBuffer.isView(parts)
    )
      throw new TypeError("the parts of a Blob must be an array");
    this.#bytes = concatenateBytes(Array.from(parts, convertPart));
    this.#type = normalizeType(convertToOptions(options).type);
  }

  get size(): number {
    return this.#bytes.length;
  }

  get type(): string {
    return this.#type;
  }

  slice(start?: number, end?: number, type?: string): Blob {
    return createBlob(this.#bytes.subarray(start, end), normalizeType(type));
  }

  async bytes(): Promise<Bytes> {
    return this.#bytes.slice();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this.#bytes.slice().buffer;
  }

  async text(): Promise<string> {
    return bodyHost.decodeText(this.#bytes);
  }

  stream(): ReadableStream {
    const { ReadableStream, streamLengths } = loadModule("web/streams");
    let rest = this.#bytes;
    const stream = new ReadableStream({
      type: "bytes",
      pull(controller) {
        if (rest.length === 0) return controller.close();
        controller.enqueue(rest.slice(0, STREAM_CHUNK_BYTES));
        rest = rest.subarray(STREAM_CHUNK_BYTES);
      },
    });
    streamLengths.set(stream, rest.length);
    return stream;
  }
}

export class File extends Blob {
  readonly #name: string;
  readonly #lastModified: number;

  static {
    defineTag(this);
  }

  constructor(parts: Iterable<unknown>, name: unknown, options?: { type?: unknown; lastModified?: number }) {
    if (arguments.length < 2) throw new TypeError("a File requires its parts and its name");
    super(parts, options);
    const { lastModified = Date.now() } = convertToOptions(options);
    this.#name = convertToText(name);
    this.#lastModified = +lastModified || 0;
  }

  get name(): string {
    return this.#name;
  }

  get lastModified(): number {
    return this.#lastModified;
  }
}
