import { setBackgroundTimeout } from "./timer.ts";

const MAX_TOKENS = 100;
const REFILL_INTERVAL_MS = 100;
const TOKENS_PER_REQUEST = 0.05;
/** The retries in flight therefore double with each round trip once an outage has ended. */
const FULL_REFUND = 2;
/** With `TOKENS_PER_REQUEST`, retries therefore add at most a tenth to the load of an owner that refuses calls. */
const PARTIAL_REFUND = 0.5;
/** For this long after a 429, an attempt without an answer is more likely queued than accepted. */
const OVERLOAD_DURATION_MS = 1000;

/** A token that an attempt has spent. It is not refunded if the attempt fails. */
export interface Token {
  readonly budget: RetryBudget;
  readonly takeTime: number;
}

/** Bounds the retries and copies that one owner gets from a client. Each takes a token, and waits while there is none. */
export class RetryBudget {
  /** The waiting retries by entity, in round-robin order. */
  readonly #waiters = new Map<string, Set<() => void>>();
  #tokenCount = MAX_TOKENS;
  #refillTime = performance.now();
  #isRefillScheduled = false;
  #lastFailureTime = -Infinity;
  #lastOverloadTime = -Infinity;

  recordRequest(): void {
    this.#addTokens(TOKENS_PER_REQUEST);
  }

  /** Records the transient failure of any attempt, with or without a token. */
  recordFailure(isOverload: boolean): void {
    this.#lastFailureTime = performance.now();
    if (isOverload) this.#lastOverloadTime = this.#lastFailureTime;
  }

  /** `isAnswered` is false for an attempt that is still running, and so may yet fail like any other. */
  refundToken({ takeTime }: Token, isAnswered: boolean): void {
    const failureTime = isAnswered
      ? this.#lastOverloadTime
      : Math.max(this.#lastFailureTime, this.#lastOverloadTime + OVERLOAD_DURATION_MS);
    this.#addTokens(failureTime >= takeTime ? PARTIAL_REFUND : FULL_REFUND);
  }

  /** Takes a token only if no retry waits for one. */
  tryTakeFreeToken(): boolean {
    return this.#waiters.size === 0 && this.#tryTakeToken();
  }

  #tryTakeToken(): boolean {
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
      if (!this.#tryTakeToken()) {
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
