// Conversions between the content of a body and a `ReadableStream`.

import { Content } from "../body-content.ts";
import { concatenateBytes } from "../body-host.ts";
import { viewBytes } from "../host.ts";
import { isDisturbed, ReadableStream, streamLengths } from "./streams.ts";

const contents = new WeakMap<ReadableStream, Content>();

export function createContentStream(content: Content): ReadableStream {
  let isCancelled = false;
  const stream = new ReadableStream({
    type: "bytes",
    async pull(controller) {
      for (let hasChunk = false; !hasChunk;) {
        const [chunk, hasEnded] = await content.readChunk();
        if (isCancelled) return content.cancel();
        hasChunk = Boolean(chunk?.length);
        if (hasChunk) controller.enqueue(chunk as Uint8Array<ArrayBuffer>);
        if (hasEnded) return controller.close();
      }
    },
    cancel() {
      isCancelled = true;
      content.cancel();
    },
  });
  contents.set(stream, content);
  const length = content.bytes?.length ?? content.length;
  if (length !== undefined) streamLengths.set(stream, length);
  return stream;
}

/** `body` is a `ReadableStream`, or another iterable. */
export function extractStreamContent(body: object): Content {
  if (!(body instanceof ReadableStream))
    return new Content(undefined, ReadableStream.from(body as Iterable<unknown>));
  if (body.locked || isDisturbed(body)) throw new TypeError("the stream has already been read, or is locked");
  const content = contents.get(body) ?? new Content(undefined, body, streamLengths.get(body));
  content.isFromStream = true;
  return content;
}

/** Locks `stream`, and returns a new stream with its chunks. */
export function proxyStream(stream: ReadableStream): ReadableStream {
  return ReadableStream.from(stream.values());
}

/** Returns a copy, because the stream's source may reuse the chunk's memory. */
export function copyChunk(chunk: unknown): Uint8Array<ArrayBuffer> {
  if (chunk instanceof ArrayBuffer || ArrayBuffer.isView(chunk)) return viewBytes(chunk).slice();
  throw new TypeError(`a body's stream must yield bytes, not a value of the type ${typeof chunk}`);
}

export async function collectBytes(stream: ReadableStream): Promise<Uint8Array<ArrayBuffer>> {
  const [reader, chunks] = [stream.getReader(), [] as Uint8Array<ArrayBuffer>[]];
  try {
    for (let result; !(result = await reader.read()).done;) chunks.push(copyChunk(result.value));
  } catch (error) {
    reader.cancel(error).catch(() => undefined);
    throw error;
  }
  return chunks.length === 1 ? chunks[0] : concatenateBytes(chunks);
}
