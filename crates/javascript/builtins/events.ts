// `Event`, `EventTarget` and abort signals. An exception in a listener propagates to the dispatcher.

type Listener = ((event: Event) => unknown) | { handleEvent(event: Event): unknown };

export class Event {
  readonly type: string;
  readonly cancelable: boolean;
  defaultPrevented = false;
  target: EventTarget | null = null;

  constructor(type: string, { cancelable = false } = {}) {
    this.type = type;
    this.cancelable = cancelable;
  }

  preventDefault(): void {
    this.defaultPrevented = this.cancelable;
  }
}

export const CALL_LISTENERS = Symbol("callListeners");

export class EventTarget {
  /** For each event type, the listeners and whether each runs only once. */
  readonly #listeners = new Map<string, Map<Listener, boolean>>();

  addEventListener(
    type: string,
    listener: Listener,
    options?: { once?: boolean; signal?: AbortSignal },
  ): void {
    if (options?.signal?.aborted) return;
    this.#listeners.set(
      type,
      (this.#listeners.get(type) ?? new Map<Listener, boolean>()).set(listener, options?.once ?? false),
    );
    options?.signal?.addEventListener("abort", () => this.removeEventListener(type, listener));
  }

  removeEventListener(type: string, listener: Listener): void {
    this.#listeners.get(type)?.delete(listener);
  }

  dispatchEvent(event: Event): boolean {
    this[CALL_LISTENERS](event);
    return !event.defaultPrevented;
  }

  /** Returns the results of the listeners. */
  [CALL_LISTENERS](event: Event): unknown[] {
    event.target = this;
    const handler: unknown = Reflect.get(this, `on${event.type}`);
    const results: unknown[] = typeof handler === "function" ? [handler.call(this, event)] : [];
    for (const [listener, runsOnce] of [...(this.#listeners.get(event.type) ?? [])]) {
      if (runsOnce) this.removeEventListener(event.type, listener);
      results.push(typeof listener === "function" ? listener.call(this, event) : listener.handleEvent(event));
    }
    return results;
  }

  get [Symbol.toStringTag](): string {
    return this.constructor.name;
  }
}

function abortSignal(
  signal: AbortSignal,
  reason: unknown = new DOMException("the operation was aborted", "AbortError"),
): void {
  if (signal.aborted) return;
  signal.aborted = true;
  signal.reason = reason;
  signal.dispatchEvent(new Event("abort"));
}

export class AbortSignal extends EventTarget {
  aborted = false;
  reason: unknown;

  static abort(reason?: unknown): AbortSignal {
    const signal = new AbortSignal();
    abortSignal(signal, reason);
    return signal;
  }

  static timeout(delayMs: number): AbortSignal {
    const signal = new AbortSignal();
    setTimeout(
      () => abortSignal(signal, new DOMException(`timed out after ${delayMs} ms`, "TimeoutError")),
      delayMs,
    );
    return signal;
  }

  static any(sources: Iterable<AbortSignal>): AbortSignal {
    const signal = new AbortSignal();
    for (const source of sources) {
      if (source.aborted) return AbortSignal.abort(source.reason);
      source.addEventListener("abort", () => abortSignal(signal, source.reason), { signal });
    }
    return signal;
  }

  throwIfAborted(): void {
    if (this.aborted) throw this.reason;
  }
}

export class AbortController {
  readonly signal = new AbortSignal();

  abort(reason?: unknown): void {
    abortSignal(this.signal, reason);
  }
}
