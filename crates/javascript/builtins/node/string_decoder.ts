// `node:string_decoder`: the package of that name, which accepts only a `Buffer` and lacks `base64url`.

import { StringDecoder as PackageDecoder } from "../vendor/string_decoder.js";
import { Bytes } from "./internal/buffer.ts";
import { type Encoding, getEncoding } from "./internal/codecs.ts";
import { rejectType } from "./internal/errors.ts";

const DECODER = Symbol("decoder");

interface DecoderState {
  encoding: Encoding;
  [DECODER]: PackageDecoder;
}

function resetDecoder(state: DecoderState): void {
  state[DECODER] = new PackageDecoder(state.encoding === "base64url" ? "base64" : state.encoding);
}

function convertAlphabet({ encoding }: DecoderState, text: string): string {
  return encoding === "base64url" ? text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "") : text;
}

/** It is not a class, because packages inherit from it with `StringDecoder.call(this)`. */
export function StringDecoder(this: DecoderState, encoding?: unknown): void {
  this.encoding = getEncoding(encoding || undefined);
  resetDecoder(this);
}

Object.assign(StringDecoder.prototype, {
  write(this: DecoderState, chunk: unknown): string {
    if (typeof chunk === "string") return chunk;
    if (!ArrayBuffer.isView(chunk)) rejectType("buffer", "a string, Buffer, typed array or DataView", chunk);
    const bytes = new Bytes(chunk.buffer as ArrayBuffer, chunk.byteOffset, chunk.byteLength);
    return convertAlphabet(this, this[DECODER].write(bytes));
  },
  end(this: DecoderState & { write(chunk: unknown): string }, chunk?: unknown): string {
    const text = (chunk === undefined ? "" : this.write(chunk)) + convertAlphabet(this, this[DECODER].end());
    resetDecoder(this);
    return text;
  },
});

for (const name of ["lastChar", "lastNeed", "lastTotal"])
  Object.defineProperty(StringDecoder.prototype, name, {
    configurable: true,
    get(this: DecoderState): unknown {
      return Reflect.get(this[DECODER], name);
    },
  });

export default { StringDecoder };
