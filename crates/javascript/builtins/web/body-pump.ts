// Sends the application's `ReadableStream` out of the isolate. Each write passes the output gate, as a part of the
// transaction in which it starts. The receiver sees an end only if every write has succeeded.

import type { SendCallbacks } from "../body-content.ts";
import { bodyHost, type BodySource, concatenateBytes, encodeText } from "../body-host.ts";
import { WORKER_CLASS } from "../namespace.ts";
import { addBackgroundWork, createCanceller, getSession, waitForOperation } from "../session.ts";
import { copyChunk } from "./body-streams.ts";
import type { ReadableStream } from "./streams.ts";

/** While a write is in progress, the pump reads this much ahead, and then sends it as one chunk. */
const MAX_QUEUED_BYTES = 256 << 10;
/** What a chunk counts toward that, beyond its bytes. It stops a stream of empty chunks too. */
const CHUNK_OVERHEAD_BYTES = 16;

/**
 * `onError` receives the first failure of `stream` or of a write, in the turn in which it occurs. A body with a `length`
 * is complete with its last byte, since HTTP reads no further, and the receiver then no longer cancels `stream`.
 */
export function startPump(
  stream: ReadableStream,
  length: number | undefined,
  { onError, onCancel }: SendCallbacks,
): BodySource {
  const [sink, source, pipeOperationId] = bodyHost.openPipe();
  const reader = stream.getReader();
  const cancelPipe = createCanceller(pipeOperationId);
  let queue: Uint8Array[] = [];
  let queuedBytes = 0;
  /** `failed` still sends the queue. */
  let state: "reading" | "complete" | "failed" | "closed" = "reading";
  let remainingBytes = length;
  let isWriting = false;
  let resumeReading: (() => void) | undefined;

  function closePipe(): void {
    state = "closed";
    cancelPipe();
  }

  function cancelStream(reason: unknown): void {
    reader.cancel(reason).catch(() => undefined);
    resumeReading?.();
  }

  function failStream(error: unknown): void {
    if (state !== "reading") return;
    state = "failed";
    cancelStream(error);
    if (!isWriting) closePipe();
    onError(error);
  }

  async function writeQueue(): Promise<void> {
    isWriting = true;
    try {
      for (let isLast = false; state !== "closed" && !isLast && (queue.length > 0 || state === "complete");) {
        const chunk = queue.length === 1 ? queue[0] : concatenateBytes(queue);
        [queue, queuedBytes, isLast] = [[], 0, state === "complete"];
        const write = waitForOperation(bodyHost.startWrite(sink, chunk, isLast));
        resumeReading?.();
        // Without a receiver, the pipe's operation completes.
        if (!(await write)) return;
        if (isLast) closePipe();
      }
      if (state === "failed") closePipe();
      isWriting = false;
    } catch (error) {
      const hasFailed = state === "failed";
      closePipe();
      cancelStream(error);
      if (!hasFailed) onError(error);
    }
  }

  /** Lets the source run to its end. The Worker's request would otherwise end with its response. */
  function finishFixedLength(): void {
    state = "complete";
    const end = reader.read().catch(onError);
    if (getSession().entityClass.name === WORKER_CLASS) addBackgroundWork(end);
    if (!isWriting) void writeQueue();
  }

  async function readStream(): Promise<void> {
    while (state === "reading") {
      if (remainingBytes === 0) return finishFixedLength();
      const { done, value } = await reader.read();
      if (state !== "reading") return;
      if (done) state = "complete";
      else {
        // As on workerd, a body that is sent may have strings, although `text()` refuses them.
        const chunk = typeof value === "string" ? encodeText(value.toWellFormed()) : copyChunk(value);
        queue.push(chunk);
        queuedBytes += chunk.length + CHUNK_OVERHEAD_BYTES;
        if (remainingBytes !== undefined && (remainingBytes -= chunk.length) === 0) continue;
      }
      if (!isWriting) void writeQueue();
      if (queuedBytes >= MAX_QUEUED_BYTES) await new Promise<void>((resolve) => (resumeReading = resolve));
    }
  }

  void waitForOperation(pipeOperationId).then(() => {
    closePipe();
    if (remainingBytes === 0) return;
    cancelStream(new TypeError("the body's receiver has cancelled it"));
    onCancel?.();
  });
  // A source can also fail while the pump does not read.
  reader.closed.catch(failStream);
  readStream().catch(failStream);
  return source;
}
