// The options and the codec of `node:zlib`.

import { host } from "../../host.ts";
import { checkInteger, createError, rejectValue } from "./errors.ts";

export const constants = {
  Z_NO_FLUSH: 0,
  Z_PARTIAL_FLUSH: 1,
  Z_SYNC_FLUSH: 2,
  Z_FULL_FLUSH: 3,
  Z_FINISH: 4,
  Z_NO_COMPRESSION: 0,
  Z_BEST_SPEED: 1,
  Z_BEST_COMPRESSION: 9,
  Z_DEFAULT_COMPRESSION: -1,
  Z_DEFAULT_STRATEGY: 0,
  Z_MIN_WINDOWBITS: 8,
  Z_MAX_WINDOWBITS: 15,
  Z_DEFAULT_WINDOWBITS: 15,
  Z_DEFAULT_MEMLEVEL: 8,
  Z_MIN_CHUNK: 64,
  Z_DEFAULT_CHUNK: 16 << 10,
};

/** `memLevel` and `strategy` are ignored, since they change only the size of the output. */
export interface ZlibOptions {
  chunkSize?: number;
  dictionary?: unknown;
  finishFlush?: number;
  flush?: number;
  info?: boolean;
  level?: number;
  maxOutputLength?: number;
  windowBits?: number;
}

type Step = (
  input: Uint8Array,
  flushMode: number,
) => [output: Uint8Array, readByteCount: number, hasEnded: boolean];

/** `src/host/compression.rs`. */
const compressionHost = host.loadExtension("compression") as {
  createCodec(format: string, compresses: boolean, level: number, windowBits: number): Step;
};

const MAX_INPUT_BYTES = 64 << 10;
const GZIP_FIRST_BYTE = 0x1f;
const DEFAULT_LEVEL = 6;

export function checkFlushMode(name: string, mode: unknown): number {
  return checkInteger(name, mode, constants.Z_NO_FLUSH, constants.Z_FINISH);
}

/** `null` and `NaN` select an option's default. */
function omitUnsetOptions(options: ZlibOptions | undefined): ZlibOptions {
  const result: Record<string, unknown> = {};
  for (const name in options) {
    const value = options[name as keyof ZlibOptions];
    if (value !== null && !Number.isNaN(value)) result[name] = value;
  }
  return result;
}

export class Codec {
  readonly chunkSize: number;
  readonly flushMode: number;
  readonly finishFlushMode: number;
  readByteCount = 0;
  readonly #createStep: (format: string) => Step;
  readonly #compresses: boolean;
  #format: string | undefined;
  #runStep: Step | undefined;
  #hasEnded = false;
  #ignoresRest = false;

  /** Without `format`, it detects one. */
  constructor(format: string | undefined, compresses: boolean, options?: ZlibOptions) {
    const {
      chunkSize = constants.Z_DEFAULT_CHUNK,
      dictionary,
      finishFlush = constants.Z_FINISH,
      flush = constants.Z_NO_FLUSH,
      level = constants.Z_DEFAULT_COMPRESSION,
      windowBits = constants.Z_DEFAULT_WINDOWBITS,
    } = omitUnsetOptions(options);
    if (dictionary !== undefined) rejectValue("dictionary", "undefined", "set");
    checkInteger("level", level, -1, 9);
    const detectsWindow = !compresses && !windowBits;
    if (!detectsWindow) checkInteger("windowBits", windowBits, compresses && format === "gzip" ? 9 : 8, 15);
    this.chunkSize = checkInteger("chunkSize", chunkSize, constants.Z_MIN_CHUNK);
    this.flushMode = checkFlushMode("flush", flush);
    this.finishFlushMode = checkFlushMode("finishFlush", finishFlush);
    this.#format = format;
    this.#compresses = compresses;
    // zlib replaces 8 bits with 9.
    const parameters = [level < 0 ? DEFAULT_LEVEL : level, Math.max(windowBits || 15, 9)] as const;
    this.#createStep = (name) => compressionHost.createCodec(name, compresses, ...parameters);
  }

  reset(): void {
    [this.#runStep, this.#hasEnded, this.#ignoresRest] = [undefined, false, false];
  }

  /** Yields the output for `input`, in parts that are not empty. */
  *transform(input: Uint8Array, flushMode: number): Generator<Uint8Array, undefined> {
    while (!this.#ignoresRest && (input.length > 0 || !this.#hasEnded)) {
      if (this.#hasEnded) {
        if (this.#compresses)
          throw createError("Z_STREAM_ERROR", "there is input after a flush with Z_FINISH");
        // Another member can follow that of gzip. Node.js ignores any other bytes after the end.
        if ((this.#ignoresRest = this.#format !== "gzip" || input[0] === 0)) break;
        this.reset();
      }
      if (this.#format === undefined && input.length === 0) break;
      this.#format ??= input[0] === GZIP_FIRST_BYTE ? "gzip" : "deflate";
      this.#runStep ??= this.#createStep(this.#format);
      const stepFlushMode = input.length > MAX_INPUT_BYTES ? constants.Z_NO_FLUSH : flushMode;
      let output: Uint8Array, byteCount: number;
      try {
        [output, byteCount, this.#hasEnded] = this.#runStep(
          input.subarray(0, MAX_INPUT_BYTES),
          stepFlushMode,
        );
      } catch (error) {
        throw error instanceof TypeError ? createError("Z_DATA_ERROR", error.message) : error;
      }
      input = input.subarray(byteCount);
      this.readByteCount += byteCount;
      if (output.length > 0) yield output;
      else if (byteCount === 0) break;
    }
    if (flushMode === constants.Z_FINISH && !this.#hasEnded)
      throw createError("Z_BUF_ERROR", "unexpected end of file");
  }
}
