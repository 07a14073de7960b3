import { setBackgroundTimeout } from "./timer.ts";

const MAX_TOKENS = 100;
const REFILL_INTERVAL_MS = 100;

/** Bounds the retries of all of a client's requests. Each retry takes a token, and waits while there is none. */
export class RetryBudget {
  /** The waiting retries by entity, in round-robin order. */
  readonly #waiters = new Map<string, Set<() => void>>();
  #tokenCount = MAX_TOKENS;
  #refillTime = performance.now();
  #isRefillScheduled = false;

  /** Retries that fail therefore add at most a tenth to the load. */
  recordRequest(): void {
    this.#addTokens(0.1);
  }

  /** The retries in flight therefore double with each round trip once an outage has ended. */
  recordSuccessfulRetry(): void {
    this.#addTokens(2);
  }

  tryTakeToken(): boolean {
    const now = performance.now();
    this.#tokenCount = Math.min(this.#tokenCount + (now - this.#refillTime) / REFILL_INTERVAL_MS, MAX_TOKENS);
    this.#refillTime = now;
    if (this.#tokenCount < 1) return false;
    this.#tokenCount--;
    return true;
  }

  /** Calls `startRetry`, possibly synchronously, once it has taken a token in the turn of the entity `key`. */
  addWaiter(key: string, startRetry: () => void): void {
    this.#waiters.set(key, (this.#waiters.get(key) ?? new Set<() => void>()).add(startRetry));
    this.#startWaiters();
  }

  removeWaiter(key: string, startRetry: () => void): void {
    const waiters = this.#waiters.get(key);
    if (waiters?.delete(startRetry) && waiters.size === 0) this.#waiters.delete(key);
  }

  #addTokens(count: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + count, MAX_TOKENS);
    if (this.#waiters.size > 0) this.#startWaiters();
  }

  #scheduleRefill(): void {
    if (this.#isRefillScheduled) return;
    this.#isRefillScheduled = true;
    setBackgroundTimeout(() => {
      this.#isRefillScheduled = false;
      this.#startWaiters();
    }, REFILL_INTERVAL_MS);
  }

  #startWaiters(): void {
    for (const [key, waiters] of this.#waiters) {
      if (!this.tryTakeToken()) {
        return this.#scheduleRefill();
      }
      const [startRetry] = waiters;
      waiters.delete(startRetry);
      this.#waiters.delete(key);
      if (waiters.size > 0) this.#waiters.set(key, waiters);
      startRetry();
    }
  }
}
