// Estimates how long the unanswered request bodies of a client need on the link that they share.

/** Bodies up to this size do not count as uploads. */
const MAX_SMALL_BODY_BYTES = 4 * 1024;
/** Buffers hide an upload's progress and delay the pings behind it, so an upload gets its time at this rate. */
export const MIN_UPLOAD_BYTES_PER_MS = (32 * 1024) / 1000;

/** Returns 0 for a small body. */
export function countUploadBytes(body = ""): number {
  // A UTF-16 code unit takes at most three bytes.
  const byteCount = 3 * body.length > MAX_SMALL_BODY_BYTES ? new TextEncoder().encode(body).length : 0;
  return byteCount > MAX_SMALL_BODY_BYTES ? byteCount : 0;
}

export class Uploads {
  pendingBytes = 0;
  #bytesPerMs = MIN_UPLOAD_BYTES_PER_MS;

  /** The estimate uses half of the rate that the latest successful upload has proved. */
  recordSuccess(bodyBytes: number, latencyMs: number): void {
    this.#bytesPerMs = Math.max(bodyBytes / latencyMs / 2, MIN_UPLOAD_BYTES_PER_MS);
  }

  estimateTimeMs(): number {
    return this.pendingBytes / this.#bytesPerMs;
  }
}
