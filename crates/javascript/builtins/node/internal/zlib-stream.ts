// The streams of `node:zlib`.

import { Stream } from "../stream.ts";
import { Buffer, convertToBytes } from "./buffer.ts";
import { checkFlushMode, type Codec, constants } from "./zlib-codec.ts";

type Callback = (error?: unknown) => void;

interface NodeTransform {
  readonly writableEnded: boolean;
  readonly writableFinished: boolean;
  _read(size: number): void;
  destroy(): void;
  once(type: string, listener: Callback): void;
  push(chunk: Uint8Array): boolean;
  end(chunk?: unknown, ...parameters: unknown[]): this;
  write(chunk: unknown, ...parameters: unknown[]): boolean;
}

const Transform = Stream.Transform as unknown as new (options: object) => NodeTransform;
const finished = Stream.finished as unknown as (stream: object, callback: Callback) => void;

/** That of workerd and Node.js 22. */
const DEFAULT_BUFFER_BYTES = 64 << 10;

/** The mode of each empty chunk that `flush` has written. */
const flushModes = new WeakMap<Uint8Array, number>();

/** `Transform` accepts no binary type but `Uint8Array`. */
function convertChunk(chunk: unknown): unknown {
  return ArrayBuffer.isView(chunk) || chunk instanceof ArrayBuffer ? convertToBytes("chunk", chunk) : chunk;
}

export class ZlibStream extends Transform {
  readonly #codec: Codec;
  /** Continues a chunk whose output has filled the readable buffer. */
  #resumeOutput: (() => void) | undefined;

  constructor(codec: Codec, options?: object) {
    super({
      highWaterMark: DEFAULT_BUFFER_BYTES,
      ...options,
      flush: undefined,
      encoding: null,
      objectMode: false,
      writableObjectMode: false,
    });
    this.#codec = codec;
  }

  get bytesWritten(): number {
    return this.#codec.readByteCount;
  }

  override write(chunk: unknown, ...parameters: unknown[]): boolean {
    return super.write(convertChunk(chunk), ...parameters);
  }

  override end(chunk?: unknown, ...parameters: unknown[]): this {
    return super.end(convertChunk(chunk), ...parameters);
  }

  flush(mode: number | Callback = constants.Z_FULL_FLUSH, callback?: Callback): void {
    if (typeof mode === "function") return this.flush(undefined, mode);
    const marker = Buffer.alloc(0);
    flushModes.set(marker, checkFlushMode("kind", mode));
    if (!this.writableEnded) this.write(marker, callback);
    else if (callback && this.writableFinished) queueMicrotask(callback);
    else if (callback) this.once("end", callback);
  }

  close(callback?: Callback): void {
    if (callback) finished(this, callback);
    this.destroy();
  }

  reset(): void {
    this.#codec.reset();
  }

  _transform(chunk: Uint8Array, _encoding: string, callback: Callback): void {
    this.#pushOutput(this.#generateChunks(chunk, flushModes.get(chunk) ?? this.#codec.flushMode), callback);
  }

  _flush(callback: Callback): void {
    this.#pushOutput(this.#generateChunks(new Uint8Array(), this.#codec.finishFlushMode), callback);
  }

  override _read(size: number): void {
    const resumeOutput = this.#resumeOutput;
    this.#resumeOutput = undefined;
    if (resumeOutput) resumeOutput();
    else super._read(size);
  }

  *#generateChunks(input: Uint8Array, flushMode: number): Generator<Uint8Array, undefined> {
    const { chunkSize } = this.#codec;
    for (const part of this.#codec.transform(input, flushMode))
      for (let offset = 0; offset < part.length; offset += chunkSize)
        yield Buffer.from(part.buffer, offset, Math.min(chunkSize, part.length - offset));
  }

  #pushOutput(chunks: Iterator<Uint8Array, undefined>, callback: Callback): void {
    // As on Node.js, no event occurs inside `write`.
    queueMicrotask(() => {
      for (;;) {
        let chunk: Uint8Array | undefined;
        try {
          chunk = chunks.next().value;
        } catch (error) {
          return callback(error);
        }
        if (chunk === undefined) return callback();
        // The write's callback waits too, so the readable buffer stays bounded however far the input expands.
        if (!this.push(chunk)) return void (this.#resumeOutput = () => this.#pushOutput(chunks, callback));
      }
    });
  }
}
