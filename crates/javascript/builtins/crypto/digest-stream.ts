// Cloudflare's `crypto.DigestStream`.

import { defineTag } from "../web-idl.ts";
import { native } from "./host.ts";
import { getInputBytes, getNativeHash, selectHash } from "./parameters.ts";

export class DigestStream extends WritableStream {
  readonly #digest: Promise<ArrayBuffer>;
  #byteCount = 0n;

  constructor(algorithm: unknown) {
    const hasher = native.createHasher(getNativeHash(selectHash(algorithm)), undefined);
    const { promise, resolve, reject } = Promise.withResolvers<ArrayBuffer>();
    super({
      write: (chunk: unknown) => {
        try {
          const bytes = typeof chunk === "string" ? new TextEncoder().encode(chunk) : getInputBytes(chunk);
          native.updateHasher(hasher, bytes);
          this.#byteCount += BigInt(bytes.length);
        } catch (error) {
          reject(error);
          throw error;
        }
      },
      close: () => resolve(native.finishHasher(hasher)),
      abort: reject,
    });
    // The writer receives each failure too, so this rejection must not fail the turn.
    promise.catch(() => {});
    this.#digest = promise;
  }

  get digest(): Promise<ArrayBuffer> {
    return this.#digest;
  }

  get bytesWritten(): bigint {
    return this.#byteCount;
  }
}

defineTag(DigestStream);
