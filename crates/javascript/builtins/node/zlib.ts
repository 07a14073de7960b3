// `node:zlib`: gzip and deflate at the default level, with the codecs of `CompressionStream`.

import { host } from "../host.ts";
import { Buffer, type Bytes, convertToBytes } from "./internal/buffer.ts";
import { withCallback } from "./internal/callbacks.ts";
import { createError, rejectValue } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";
import { require } from "./internal/require.ts";
import * as namespace from "./zlib.ts";

type Step = (
  input: Uint8Array,
  isLast: boolean,
) => [output: Uint8Array, readByteCount: number, hasEnded: boolean];

interface Options {
  dictionary?: unknown;
  maxOutputLength?: number;
}

const compressionHost = host.loadExtension("compression") as {
  createCodec(format: string, compresses: boolean): Step;
};

const MAX_INPUT_BYTES = 64 << 10;
const GZIP_FIRST_BYTE = 0x1f;

/** Returns a function that yields the output for a chunk, or for the end. Without `format`, it detects one. */
function createCodec(
  format: string | undefined,
  compresses: boolean,
  options?: Options,
): (chunk?: Uint8Array) => Generator<Uint8Array> {
  if (options?.dictionary !== undefined) rejectValue("dictionary", "undefined", "set");
  let runStep: Step | undefined;
  let [hasEnded, ignoresRest] = [false, false];
  return function* (chunk) {
    let input = chunk ?? new Uint8Array();
    while (!ignoresRest && (input.length > 0 || !hasEnded) && (input.length > 0 || runStep || !chunk)) {
      // Another member can follow that of gzip. Node.js ignores any other bytes after the end.
      if (hasEnded && (ignoresRest = format !== "gzip" || input[0] === 0)) break;
      format ??= input[0] === GZIP_FIRST_BYTE ? "gzip" : "deflate";
      if (hasEnded || runStep === undefined) runStep = compressionHost.createCodec(format, compresses);
      let output: Uint8Array, readByteCount: number;
      try {
        [output, readByteCount, hasEnded] = runStep(input.subarray(0, MAX_INPUT_BYTES), !chunk);
      } catch (error) {
        throw error instanceof TypeError ? createError("Z_DATA_ERROR", error.message) : error;
      }
      input = input.subarray(readByteCount);
      if (output.length > 0) yield output;
      else if (readByteCount === 0) break;
    }
    if (!chunk && !hasEnded) throw createError("Z_BUF_ERROR", "unexpected end of file");
  };
}

function defineFunctions(format: string | undefined, compresses: boolean): unknown[] {
  function transformAll(data: unknown, options?: Options): Bytes {
    const [transform, parts] = [createCodec(format, compresses, options), [] as Uint8Array[]];
    let remainingBytes = options?.maxOutputLength ?? Infinity;
    for (const chunk of [convertToBytes("buffer", data), undefined])
      for (const part of transform(chunk)) {
        if ((remainingBytes -= part.length) < 0)
          throw createError("ERR_BUFFER_TOO_LARGE", "the output exceeds maxOutputLength", RangeError);
        parts.push(part);
      }
    return Buffer.concat(parts);
  }
  function createStream(options?: Options): unknown {
    const transform = createCodec(format, compresses, options);
    const { Duplex } = require("stream") as { Duplex: { from(body: unknown): unknown } };
    return Duplex.from(async function* (source: AsyncIterable<unknown>) {
      for await (const chunk of source)
        yield* transform(convertToBytes("chunk", chunk)).map((part) => Buffer.from(part.buffer));
      yield* transform().map((part) => Buffer.from(part.buffer));
    });
  }
  return [transformAll, withCallback(transformAll), createStream];
}

export const [deflateSync, deflate, createDeflate] = defineFunctions("deflate", true);
export const [deflateRawSync, deflateRaw, createDeflateRaw] = defineFunctions("deflate-raw", true);
export const [gzipSync, gzip, createGzip] = defineFunctions("gzip", true);
export const [inflateSync, inflate, createInflate] = defineFunctions("deflate", false);
export const [inflateRawSync, inflateRaw, createInflateRaw] = defineFunctions("deflate-raw", false);
export const [gunzipSync, gunzip, createGunzip] = defineFunctions("gzip", false);
export const [unzipSync, unzip, createUnzip] = defineFunctions(undefined, false);

/** The option `level` is accepted, and has no effect. */
export const constants = {
  Z_NO_COMPRESSION: 0,
  Z_BEST_SPEED: 1,
  Z_BEST_COMPRESSION: 9,
  Z_DEFAULT_COMPRESSION: -1,
};

export default collectExports(namespace);
