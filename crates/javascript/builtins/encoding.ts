// `TextEncoder` and `TextDecoder`, on the `encoding_rs` crate.

import { host, viewBytes } from "./host.ts";
import { convertToOptions, convertToText, defineTag } from "./web-idl.ts";

export class TextEncoder {
  get encoding(): string {
    return "utf-8";
  }

  encode(text = ""): Uint8Array {
    return new Uint8Array(host.encodeText(convertToText(text)));
  }

  encodeInto(text: string, destination: Uint8Array): { read: number; written: number } {
    if (!(destination instanceof Uint8Array)) throw new TypeError("encodeInto() takes a Uint8Array");
    const bytes = this.encode(`${text}`);
    let written = Math.min(bytes.length, destination.length);
    // Stop before a character's first byte, not before one of its continuation bytes.
    while (written < bytes.length && (bytes[written] & 0xc0) === 0x80) written--;
    const prefix = bytes.subarray(0, written);
    destination.set(prefix);
    return { read: new TextDecoder("utf-8", { ignoreBOM: true }).decode(prefix).length, written };
  }
}

/** Represents the native state of each stream: the hash of the fields covers a `WeakMap`, and no rollback restores one. */
const chunkCounts = new WeakMap<object, number>();

export class TextDecoder {
  readonly encoding: string;
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  #decodeChunk: ReturnType<typeof host.createDecoder> | undefined;

  constructor(label = "utf-8", options?: TextDecoderOptions) {
    const { fatal, ignoreBOM } = convertToOptions(options);
    const encoding = host.getEncodingName(String(label));
    if (encoding === undefined) throw new RangeError(`"${label}" is not a known encoding`);
    this.encoding = encoding;
    this.fatal = Boolean(fatal);
    this.ignoreBOM = Boolean(ignoreBOM);
  }

  decode(input: ArrayBuffer | ArrayBufferView = new Uint8Array(), options?: TextDecodeOptions): string {
    const { stream } = convertToOptions(options);
    const decodeChunk = this.#decodeChunk ?? host.createDecoder(this.encoding, this.fatal, this.ignoreBOM);
    if (this.#decodeChunk) chunkCounts.set(decodeChunk, (chunkCounts.get(decodeChunk) ?? 1) + 1);
    this.#decodeChunk = stream ? decodeChunk : undefined;
    return decodeChunk(viewBytes(input), !stream);
  }
}

defineTag(TextEncoder);
defineTag(TextDecoder);
