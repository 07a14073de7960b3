// `node:zlib`: gzip and deflate, with the codecs of `CompressionStream`.

import { loadModule } from "../host.ts";
import { Buffer, convertToBytes } from "./internal/buffer.ts";
import { withCallback } from "./internal/callbacks.ts";
import { createError } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";
import { Codec, type ZlibOptions } from "./internal/zlib-codec.ts";
import * as namespace from "./zlib.ts";

export { constants } from "./internal/zlib-codec.ts";

declare module "../host.ts" {
  interface LazyModules {
    "node/internal/zlib-stream": typeof import("./internal/zlib-stream.ts");
  }
}

function wrapCodec(codec: Codec, options?: ZlibOptions): unknown {
  return new (loadModule("node/internal/zlib-stream").ZlibStream)(codec, options);
}

function defineFunctions(format: string | undefined, compresses: boolean): unknown[] {
  function transformAll(data: unknown, options?: ZlibOptions): unknown {
    const [codec, parts] = [new Codec(format, compresses, options), [] as Uint8Array[]];
    let remainingBytes = options?.maxOutputLength ?? Infinity;
    for (const part of codec.transform(convertToBytes("buffer", data), codec.finishFlushMode)) {
      if ((remainingBytes -= part.length) < 0)
        throw createError("ERR_BUFFER_TOO_LARGE", "the output exceeds maxOutputLength", RangeError);
      parts.push(part);
    }
    const buffer = Buffer.concat(parts);
    return options?.info ? { buffer, engine: wrapCodec(codec, options) } : buffer;
  }
  function createStream(options?: ZlibOptions): unknown {
    return wrapCodec(new Codec(format, compresses, options), options);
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

export default collectExports(namespace);
