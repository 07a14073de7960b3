// `node:events`: the `events` package, and the functions that Node.js has added since.

import { EventEmitter as Emitter } from "../vendor/events.js";
import * as namespace from "./events.ts";
import { createAbortError } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";

type Listener = (...parameters: unknown[]) => void;
type EventName = string | symbol;

interface NodeEmitter {
  on(name: EventName, listener: Listener): unknown;
  removeListener(name: EventName, listener: Listener): unknown;
  listeners(name: EventName): Listener[];
  getMaxListeners(): number;
  setMaxListeners(count: number): unknown;
}

type Source = NodeEmitter | EventTarget;

export const EventEmitter = Emitter as unknown as (new () => NodeEmitter) & {
  defaultMaxListeners: number;
  listenerCount(emitter: NodeEmitter, name: EventName): number;
};
export const { defaultMaxListeners, listenerCount } = EventEmitter;

/** Returns a function that removes the listener. */
function addListener(source: Source, name: EventName, listener: Listener): () => void {
  if ("on" in source) {
    source.on(name, listener);
    return () => source.removeListener(name, listener);
  }
  source.addEventListener(name as string, listener);
  return () => source.removeEventListener(name as string, listener);
}

export function on(
  source: Source,
  name: EventName,
  { signal, close = [] }: { signal?: AbortSignal; close?: EventName[] } = {},
): AsyncIterableIterator<unknown[]> {
  if (signal?.aborted) throw createAbortError(signal);
  const events: unknown[][] = [];
  const readers: PromiseWithResolvers<IteratorResult<unknown[]>>[] = [];
  let [isClosed, failures] = [false, [] as unknown[]];
  const serveReaders = (): void => {
    while (readers.length > 0 && (events.length > 0 || isClosed)) {
      const [{ resolve, reject }] = readers.splice(0, 1);
      if (events.length > 0) resolve({ value: events.shift() as unknown[], done: false });
      else if (failures.length > 0) reject(failures.pop());
      else resolve({ value: undefined, done: true });
    }
  };
  const finish = (...errors: unknown[]): void => {
    [isClosed, failures] = [true, errors];
    for (const remove of removers) remove();
    serveReaders();
  };
  const removers = close.map((closeName) => addListener(source, closeName, () => finish()));
  removers.push(addListener(source, name, (...parameters) => void (events.push(parameters), serveReaders())));
  if ("on" in source && name !== "error")
    removers.push(addListener(source, "error", (error) => finish(error)));
  if (signal) removers.push(addListener(signal, "abort", () => finish(createAbortError(signal))));
  return {
    next(): Promise<IteratorResult<unknown[]>> {
      const reader = Promise.withResolvers<IteratorResult<unknown[]>>();
      readers.push(reader);
      serveReaders();
      return reader.promise;
    },
    async return(): Promise<IteratorResult<unknown[]>> {
      finish();
      return { value: undefined, done: true };
    },
    [Symbol.asyncIterator](): AsyncIterableIterator<unknown[]> {
      return this;
    },
  };
}

export function once(
  source: Source,
  name: EventName,
  { signal }: { signal?: AbortSignal } = {},
): Promise<unknown[]> {
  return new Promise((resolve, reject) => {
    if (signal?.aborted) throw createAbortError(signal);
    const removers: (() => void)[] = [];
    const settleOn = (
      target: Source,
      eventName: EventName,
      settle: (parameters: unknown[]) => void,
    ): number =>
      removers.push(
        addListener(target, eventName, (...parameters) => {
          for (const remove of removers) remove();
          settle(parameters);
        }),
      );
    settleOn(source, name, resolve);
    if ("on" in source && name !== "error") settleOn(source, "error", ([error]) => reject(error));
    if (signal) settleOn(signal, "abort", () => reject(createAbortError(signal)));
  });
}

export function addAbortListener(signal: AbortSignal, listener: Listener): Disposable {
  if (signal.aborted) queueMicrotask(listener);
  return { [Symbol.dispose]: addListener(signal, "abort", listener) };
}

export const getEventListeners = (emitter: NodeEmitter, name: EventName): Listener[] =>
  emitter.listeners(name);
export const getMaxListeners = (source: Source): number => ("on" in source ? source.getMaxListeners() : 0);

/** An `EventTarget` has no limit. */
export function setMaxListeners(count: number, ...sources: Source[]): void {
  if (sources.length === 0) EventEmitter.defaultMaxListeners = count;
  for (const source of sources) if ("on" in source) source.setMaxListeners(count);
}

export default collectExports(namespace, EventEmitter);
