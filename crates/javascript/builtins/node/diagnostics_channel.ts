// `node:diagnostics_channel`. Channels are module-level state, so a subscriber runs as code of the publisher.

import type { AsyncLocalStorage } from "./async_hooks.ts";
import * as namespace from "./diagnostics_channel.ts";
import { checkFunction } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";

type Name = string | symbol;
type Subscriber = (message: unknown, name: Name) => void;
type Callback = (...parameters: unknown[]) => unknown;
type Trace = { result?: unknown; error?: unknown };

const TRACE_EVENTS = ["start", "end", "asyncStart", "asyncEnd", "error"] as const;
type TraceEvent = (typeof TRACE_EVENTS)[number];

const channels = new Map<Name, Channel>();

export class Channel {
  #subscribers: Subscriber[] = [];
  readonly #transforms = new Map<AsyncLocalStorage, (message: unknown) => unknown>();

  constructor(readonly name: Name) {}

  get hasSubscribers(): boolean {
    return this.#subscribers.length + this.#transforms.size > 0;
  }

  subscribe(subscriber: Subscriber): void {
    this.#subscribers = [...this.#subscribers, checkFunction("subscriber", subscriber)];
  }

  unsubscribe(subscriber: Subscriber): boolean {
    const index = this.#subscribers.indexOf(subscriber);
    if (index >= 0) this.#subscribers = this.#subscribers.toSpliced(index, 1);
    return index >= 0;
  }

  publish(message: unknown): void {
    for (const subscriber of this.#subscribers)
      try {
        subscriber(message, this.name);
      } catch (error) {
        reportError(error);
      }
  }

  bindStore(storage: AsyncLocalStorage, transform = (message: unknown): unknown => message): void {
    this.#transforms.set(storage, transform);
  }

  unbindStore(storage: AsyncLocalStorage): boolean {
    return this.#transforms.delete(storage);
  }

  runStores(message: unknown, callback: Callback, receiver?: unknown, ...parameters: unknown[]): unknown {
    let run = (): unknown => {
      this.publish(message);
      return callback.apply(receiver, parameters);
    };
    for (const [storage, transform] of this.#transforms)
      run = storage.run.bind(storage, transform(message), run);
    return run();
  }
}

class TracingChannel {
  declare readonly start: Channel;
  declare readonly end: Channel;
  declare readonly asyncStart: Channel;
  declare readonly asyncEnd: Channel;
  declare readonly error: Channel;

  constructor(source: string | Record<TraceEvent, Channel>) {
    for (const event of TRACE_EVENTS)
      Reflect.set(
        this,
        event,
        typeof source === "string" ? channel(`tracing:${source}:${event}`) : source[event],
      );
  }

  get hasSubscribers(): boolean {
    return TRACE_EVENTS.some((event) => this[event].hasSubscribers);
  }

  subscribe(subscribers: Partial<Record<TraceEvent, Subscriber>>): void {
    for (const event of TRACE_EVENTS) if (subscribers[event]) this[event].subscribe(subscribers[event]);
  }

  unsubscribe(subscribers: Partial<Record<TraceEvent, Subscriber>>): boolean {
    const results = TRACE_EVENTS.map(
      (event) => !subscribers[event] || this[event].unsubscribe(subscribers[event]),
    );
    return !results.includes(false);
  }

  #rethrow(trace: Trace, error: unknown): never {
    this.error.publish(Object.assign(trace, { error }));
    throw error;
  }

  #trace(trace: Trace, callback: () => unknown): unknown {
    return this.start.runStores(trace, () => {
      try {
        return callback();
      } catch (error) {
        return this.#rethrow(trace, error);
      } finally {
        this.end.publish(trace);
      }
    });
  }

  traceSync(callback: Callback, trace: Trace = {}, receiver?: unknown, ...parameters: unknown[]): unknown {
    if (!this.hasSubscribers) return callback.apply(receiver, parameters);
    return this.#trace(trace, () => (trace.result = callback.apply(receiver, parameters)));
  }

  tracePromise(callback: Callback, trace: Trace = {}, receiver?: unknown, ...parameters: unknown[]): unknown {
    if (!this.hasSubscribers) return callback.apply(receiver, parameters);
    const waitForResult = async (promise: unknown): Promise<unknown> => {
      try {
        return (trace.result = await promise);
      } catch (error) {
        return this.#rethrow(trace, error);
      } finally {
        this.asyncStart.publish(trace);
        this.asyncEnd.publish(trace);
      }
    };
    return this.#trace(trace, () => waitForResult(callback.apply(receiver, parameters)));
  }
}

export function channel(name: Name): Channel {
  if (!channels.has(name)) channels.set(name, new Channel(name));
  return channels.get(name) as Channel;
}

export const hasSubscribers = (name: Name): boolean => channels.get(name)?.hasSubscribers ?? false;
export const subscribe = (name: Name, subscriber: Subscriber): void => channel(name).subscribe(subscriber);
export const unsubscribe = (name: Name, subscriber: Subscriber): boolean =>
  channel(name).unsubscribe(subscriber);
export const tracingChannel = (source: string | Record<TraceEvent, Channel>): object =>
  new TracingChannel(source);

export default collectExports(namespace);
