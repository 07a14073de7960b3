import { PindbError } from "./error.ts";

/** An older attempt no longer counts, so that slow calls or a stalled node cannot block all other requests. */
const MAX_PERMIT_AGE_MS = 1000;

/** Bounds the attempts in flight. Each needs a connection, and thousands of new ones time out together. */
export class AttemptWindow {
  readonly #waiters = new Set<() => void>();
  #freePermitCount: number;

  constructor(permitCount: number) {
    this.#freePermitCount = permitCount;
  }

  /** Waits in arrival order, for at most `timeoutMs`. Returns the function that releases the permit. */
  async acquirePermit(timeoutMs: number): Promise<() => void> {
    if (this.#freePermitCount > 0) this.#freePermitCount--;
    else await this.#waitForPermit(timeoutMs);
    let isHeld = true;
    const releasePermit = (): void => {
      if (!isHeld) return;
      isHeld = false;
      clearTimeout(timer);
      const [grantPermit] = this.#waiters;
      if (this.#waiters.delete(grantPermit)) grantPermit();
      else this.#freePermitCount++;
    };
    const timer = setTimeout(releasePermit, MAX_PERMIT_AGE_MS);
    return releasePermit;
  }

  #waitForPermit(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const grantPermit = (): void => {
        clearTimeout(timer);
        resolve();
      };
      const expire = (): void => {
        this.#waiters.delete(grantPermit);
        const message = "the request timed out in the client's queue, behind maxConcurrentAttempts others";
        reject(new PindbError("overloaded", "client_overloaded", message, "not_applied"));
      };
      // A longer delay overflows, and fires at once.
      const timer = setTimeout(expire, Math.min(timeoutMs, 2 ** 31 - 1));
      this.#waiters.add(grantPermit);
    });
  }
}
