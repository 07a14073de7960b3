// `node:stream`: the `readable-stream` package.

import { Stream as ReadableStreamExports } from "../vendor/readable-stream.js";

export const Stream = ReadableStreamExports;
export const { Duplex, PassThrough, Readable, Transform, Writable } = Stream;
export const { addAbortSignal, compose, destroy, finished, pipeline, promises } = Stream;
export const { getDefaultHighWaterMark, isDisturbed, isErrored, isReadable, setDefaultHighWaterMark } =
  Stream;

interface NodeReadable extends AsyncIterable<unknown> {
  destroy(reason?: unknown): void;
}

// The package lacks the conversions to and from web streams.
Readable.fromWeb = (source: ReadableStream, options?: object): unknown =>
  Readable.from(source, { objectMode: false, ...options });

Readable.toWeb = (source: NodeReadable): ReadableStream => {
  const iterator = source[Symbol.asyncIterator]();
  return new ReadableStream({
    async pull(controller): Promise<void> {
      const { done, value } = await iterator.next();
      if (done) controller.close();
      else controller.enqueue(value instanceof Uint8Array ? new Uint8Array(value) : value);
    },
    cancel: (reason) => source.destroy(reason),
  });
};

export default Stream;
