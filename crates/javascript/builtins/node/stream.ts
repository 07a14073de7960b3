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

function createWebSourceReadable(source: ReadableStream, options?: object): NodeReadable {
  const reader = source.getReader();
  const readable = new (Readable as unknown as new (options: object) => NodeReadable)({
    ...options,
    read(): void {
      reader
        .read()
        .then(({ done, value }) => readable.push(done ? null : value))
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
function adaptWebSource(parameters: unknown[]): unknown[] {
  const [source, next, ...rest] = parameters;
  if (Array.isArray(source) && parameters.length <= 2 && !isDestination(next))
    return [adaptWebSource(source), ...parameters.slice(1)];
  const readable = source instanceof TransformStream ? source.readable : source;
  if (!(readable instanceof ReadableStream) || !isDestination(next)) return parameters;
  return [createWebSourceReadable(readable, { objectMode: true, highWaterMark: 1 }), next, ...rest];
}

/** Whether `value` is a Node.js stream, a `WritableStream` or a `TransformStream`. */
function isDestination(value: unknown): boolean {
  return (
    typeof value === "object" &&
    value !== null &&
    ("pipe" in value || "getWriter" in value || "writable" in value)
  );
}

for (const owner of [Stream, promises]) {
  const startPipeline = owner.pipeline as (...parameters: unknown[]) => unknown;
  const pipeline = (...parameters: unknown[]): unknown => startPipeline(...adaptWebSource(parameters));
  // This keeps the function that `util.promisify` returns.
  Reflect.set(owner, "pipeline", Object.setPrototypeOf(pipeline, startPipeline));
}

export const { pipeline } = Stream;

// The package lacks the conversions to and from web streams.
Readable.fromWeb = createWebSourceReadable;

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
