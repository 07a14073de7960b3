// Estimates how long the unanswered request bodies of a client need on the link that they share.
import type { Connection } from "./connection.ts";

/** Bodies up to this size do not count as uploads. */
const MAX_SMALL_BODY_BYTES = 4 * 1024;
/** Buffers hide an upload's progress and delay the pings behind it, so an upload gets its time at this rate. */
export const MIN_UPLOAD_BYTES_PER_MS = (32 * 1024) / 1000;
const MAX_QUEUE_DELAY_MS = 3000;
const QUEUE_DELAY_MS_PER_CONNECTION = 1000;

/** Returns 0 for a small body. */
export function countUploadBytes(body = ""): number {
  // A UTF-16 code unit takes at most three bytes.
  const byteCount = 3 * body.length > MAX_SMALL_BODY_BYTES ? new TextEncoder().encode(body).length : 0;
  return byteCount > MAX_SMALL_BODY_BYTES ? byteCount : 0;
}

export class Uploads {
  #pendingBytes = 0;
  readonly #uploadCounts = new Map<Connection, number>();
  #bytesPerMs = MIN_UPLOAD_BYTES_PER_MS;

  /** Call this before the body is written. */
  addUpload(connection: Connection, bodyBytes: number): void {
    if (!this.#uploadCounts.has(connection)) connection.sendUploadPing?.();
    this.#pendingBytes += bodyBytes;
    this.#uploadCounts.set(connection, (this.#uploadCounts.get(connection) ?? 0) + 1);
  }

  removeUpload(connection: Connection, bodyBytes: number): void {
    this.#pendingBytes -= bodyBytes;
    const uploadCount = (this.#uploadCounts.get(connection) ?? 0) - 1;
    if (uploadCount > 0) this.#uploadCounts.set(connection, uploadCount);
    else this.#uploadCounts.delete(connection);
  }

  /** Returns the longest delay of a ping that no upload of its own connection precedes. */
  estimateSilenceMs(): number {
    return MAX_QUEUE_DELAY_MS + QUEUE_DELAY_MS_PER_CONNECTION * this.#uploadCounts.size;
  }

  /** The estimate uses half of the rate that the latest successful upload has proved. */
  recordSuccess(bodyBytes: number, latencyMs: number): void {
    this.#bytesPerMs = Math.max(bodyBytes / latencyMs / 2, MIN_UPLOAD_BYTES_PER_MS);
  }

  estimateTimeMs(): number {
    return this.#pendingBytes / this.#bytesPerMs;
  }
}
