// workerd's `IdentityTransformStream` and `FixedLengthStream`, and their base: a transform with a readable byte stream.

import { encodeText } from "../body-host.ts";
import { viewBytes } from "../host.ts";
import { convertToOptions, defineTag } from "../web-idl.ts";
import {
  type QueuingStrategy,
  type ReadableByteStreamController,
  ReadableStream,
  streamLengths,
  TransformStream,
  WritableStream,
  type WritableStreamDefaultController,
} from "./streams.ts";

type Bytes = Uint8Array<ArrayBuffer>;

interface ByteTransformer {
  /** Yields the output for `chunk`, or at the end of the input for `undefined`. It may keep or yield `chunk`. */
  transform(chunk: Bytes | undefined): Iterable<Bytes>;
  /** The unread output up to which a write completes without a reader. */
  bufferBytes: number;
}

function convertChunk(chunk: unknown): Bytes {
  return typeof chunk === "string" ? encodeText(chunk.toWellFormed()) : viewBytes(chunk).slice();
}

function tryConvertChunk(chunk: unknown): Bytes | undefined {
  try {
    return convertChunk(chunk);
  } catch (error) {
    if (error instanceof TypeError) return undefined;
    throw error;
  }
}

/** As on workerd, it is a `TransformStream`, although it shares no state with the base class. */
export class ByteTransformStream {
  readonly #readable: ReadableStream;
  readonly #writable: WritableStream;

  static {
    Object.setPrototypeOf(this.prototype, TransformStream.prototype);
  }

  constructor({ transform, bufferBytes }: ByteTransformer, strategy?: QueuingStrategy) {
    const { highWaterMark, size: getChunkSize } = convertToOptions(strategy);
    let output: ReadableByteStreamController;
    let input: WritableStreamDefaultController;
    let hasDemand = false;
    let demand: PromiseWithResolvers<void> | undefined;
    /** The bytes of each queued chunk as `write` has received it, or `undefined` if it has an invalid type. */
    const copies: (Bytes | undefined)[] = [];

    // This is the only callback that runs inside `write`.
    const measureChunk = (chunk: unknown): number => {
      const size = getChunkSize ? getChunkSize(chunk) : 1;
      if (Reflect.get(this.#writable, "_state") === "writable") copies.push(tryConvertChunk(chunk));
      return size;
    };
    const runTransform = async (chunk: unknown, isEnd: boolean): Promise<void> => {
      try {
        for (const bytes of transform(isEnd ? undefined : (copies.shift() ?? convertChunk(chunk)))) {
          if (bytes.length === 0) continue;
          if (!hasDemand && (output.desiredSize ?? 0) <= 0) await (demand = Promise.withResolvers()).promise;
          [hasDemand, demand] = [false, undefined];
          output.enqueue(bytes);
        }
        if (isEnd) output.close();
      } catch (error) {
        output.error(error);
        throw error;
      }
    };
    this.#readable = new ReadableStream(
      {
        type: "bytes",
        start: (controller) => void (output = controller),
        pull() {
          hasDemand = true;
          demand?.resolve();
        },
        cancel(reason) {
          input.error(reason);
          demand?.reject(reason);
        },
      },
      { highWaterMark: bufferBytes },
    );
    this.#writable = new WritableStream(
      {
        start(controller) {
          input = controller;
          // An abort waits for the write in progress.
          controller.signal.addEventListener("abort", () =>
            demand?.reject(Reflect.get(controller.signal, "reason")),
          );
        },
        write: (chunk) => runTransform(chunk, false),
        close: () => runTransform(undefined, true),
        abort: (reason) => output.error(reason),
      },
      { highWaterMark, size: measureChunk },
    );
  }

  get readable(): ReadableStream {
    return this.#readable;
  }

  get writable(): WritableStream {
    return this.#writable;
  }
}

export class IdentityTransformStream extends ByteTransformStream {
  constructor(strategy?: QueuingStrategy) {
    super({ transform: (chunk) => (chunk ? [chunk] : []), bufferBytes: 0 }, strategy);
  }
}

export class FixedLengthStream extends ByteTransformStream {
  static {
    Object.setPrototypeOf(this.prototype, IdentityTransformStream.prototype);
  }

  constructor(length: number | bigint, strategy?: QueuingStrategy) {
    const expectedCount = Math.trunc(typeof length === "bigint" ? Number(length) : +length);
    if (!Number.isSafeInteger(expectedCount) || length < 0)
      throw new TypeError(`the length must be an integer from 0 to 2^53 - 1, not ${length}`);
    let byteCount = 0;
    const transform = (chunk: Bytes | undefined): Bytes[] => {
      byteCount += chunk?.length ?? 0;
      if (chunk ? byteCount > expectedCount : byteCount < expectedCount)
        throw new TypeError(`a FixedLengthStream of ${expectedCount} bytes has received ${byteCount}`);
      return chunk ? [chunk] : [];
    };
    super({ transform, bufferBytes: 0 }, strategy);
    streamLengths.set(this.readable, expectedCount);
  }
}

defineTag(IdentityTransformStream);
defineTag(FixedLengthStream);
