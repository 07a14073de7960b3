// `node:stream`: the `readable-stream` package.

import { Stream as ReadableStreamExports } from "../vendor/readable-stream.js";

export const Stream = ReadableStreamExports;
export const { Duplex, PassThrough, Readable, Transform, Writable } = Stream;
export const { addAbortSignal, compose, destroy, finished, promises } = Stream;
export const { getDefaultHighWaterMark, isDisturbed, isErrored, isReadable, setDefaultHighWaterMark } =
  Stream;

interface NodeReadable extends AsyncIterable<unknown> {
  destroy(reason?: unknown): void;
  push(chunk: unknown): boolean;
}

/** In a pipeline, a `null` chunk is an error, and the end of `source` releases its lock. */
function createWebSourceReadable(
  source: ReadableStream,
  options?: object,
  isInPipeline = false,
): NodeReadable {
  const reader = source.getReader();
  const readable = new (Readable as unknown as new (options: object) => NodeReadable)({
    ...options,
    read(): void {
      reader
        .read()
        .then(({ done, value }) => {
          if (isInPipeline && done) reader.releaseLock();
          if (isInPipeline && value === null)
            throw Object.assign(new TypeError("a Node.js stream cannot receive a null chunk"), {
              code: "ERR_STREAM_NULL_VALUES",
            });
          readable.push(done ? null : value);
        })
        .catch((error: unknown) => readable.destroy(error));
    },
    destroy(reason: unknown, callback: (error: unknown) => void): void {
      // This also ends a pending read.
      const finish = (): void => callback(reason);
      reader.cancel(reason).then(finish, finish);
    },
  });
  reader.closed.catch((error: unknown) => readable.destroy(error));
  return readable;
}

/** The package iterates over a web source, so it would notice an abort or a failure only at the next chunk. */
function adaptWebSource(parameters: unknown[], signal: unknown): unknown[] {
  const [source, next, ...rest] = parameters;
  if (Array.isArray(source) && parameters.length <= 2 && !isDestination(next))
    return [adaptWebSource(source, signal), ...parameters.slice(1)];
  const readable = source instanceof TransformStream ? source.readable : source;
  if (!(readable instanceof ReadableStream)) return parameters;
  if (isDestination(next) && "pipe" in next)
    return [createWebSourceReadable(readable, { objectMode: true, highWaterMark: 1 }, true), next, ...rest];
  // Any other destination accepts `null`, which a `Readable` cannot carry.
  if (!(signal instanceof AbortSignal)) return parameters;
  return [readable.pipeThrough(new TransformStream(), { signal }), next, ...rest];
}

/** Whether `value` is a Node.js stream, a `WritableStream` or a `TransformStream`. */
function isDestination(value: unknown): value is object {
  return (
    typeof value === "object" &&
    value !== null &&
    ("pipe" in value || "getWriter" in value || "writable" in value)
  );
}

for (const owner of [Stream, promises]) {
  const startPipeline = owner.pipeline as (...parameters: unknown[]) => unknown;
  const pipeline = (...parameters: unknown[]): unknown =>
    startPipeline(
      ...adaptWebSource(parameters, (parameters.at(-1) as { signal?: unknown } | undefined)?.signal),
    );
  // This keeps the function that `util.promisify` returns.
  Reflect.set(owner, "pipeline", Object.setPrototypeOf(pipeline, startPipeline));
}

export const { pipeline } = Stream;

// The package lacks the conversions to and from web streams.
Readable.fromWeb = (source: ReadableStream, options?: object): unknown =>
  createWebSourceReadable(source, options);

Readable.toWeb = (source: NodeReadable, options?: { strategy?: QueuingStrategy }): ReadableStream => {
  const iterator = source[Symbol.asyncIterator]();
  return new ReadableStream(
    {
      async pull(controller): Promise<void> {
        const { done, value } = await iterator.next();
        if (done) controller.close();
        else controller.enqueue(value instanceof Uint8Array ? new Uint8Array(value) : value);
      },
      cancel: (reason) => source.destroy(reason),
    },
    options?.strategy,
  );
};

export default Stream;
