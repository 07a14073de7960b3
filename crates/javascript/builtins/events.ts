// `Event`, `EventTarget` and abort signals.

import { describeError } from "./errors.ts";
import { host } from "./host.ts";
import { convertToOptions, convertToText, defineConstants, defineTag, requireArguments } from "./web-idl.ts";

type Callback = ((event: Event) => unknown) | { handleEvent(event: Event): unknown };

interface Listener {
  runsOnce: boolean;
}

export interface EventOptions {
  bubbles?: boolean;
  cancelable?: boolean;
  composed?: boolean;
}

interface ListenerOptions {
  capture?: boolean;
  once?: boolean;
  passive?: boolean;
  signal?: AbortSignal;
}

/** The part of an event that its dispatch changes. */
interface DispatchState {
  target?: EventTarget;
  isDispatching?: boolean;
  isStopped?: boolean;
  isCancelled?: boolean;
  isTrusted?: boolean;
}

const DEFINES_HANDLERS = Symbol("definesHandlers");

let getDispatchState: (event: Event) => DispatchState;

export class Event {
  readonly #type: string;
  readonly #options: Required<EventOptions>;
  readonly #state: DispatchState = {};
  #cancelsBubble = false;

  static {
    getDispatchState = (event) => event.#state;
    defineConstants(this, ["NONE", "CAPTURING_PHASE", "AT_TARGET", "BUBBLING_PHASE"]);
  }

  constructor(type: string, options?: EventOptions) {
    if (arguments.length === 0) throw new TypeError("an event requires a type");
    const { bubbles, cancelable, composed } = convertToOptions(options);
    this.#type = convertToText(type);
    this.#options = { bubbles: !!bubbles, cancelable: !!cancelable, composed: !!composed };
  }

  get type(): string {
    return this.#type;
  }

  get bubbles(): boolean {
    return this.#options.bubbles;
  }

  get cancelable(): boolean {
    return this.#options.cancelable;
  }

  get composed(): boolean {
    return this.#options.composed;
  }

  get defaultPrevented(): boolean {
    return this.cancelable && this.#state.isCancelled === true;
  }

  get returnValue(): boolean {
    return !this.defaultPrevented;
  }

  get target(): EventTarget | undefined {
    return this.#state.target;
  }

  get srcElement(): EventTarget | undefined {
    return this.#state.target;
  }

  get currentTarget(): EventTarget | undefined {
    return this.#state.target;
  }

  get eventPhase(): number {
    return this.#state.isDispatching ? 2 : 0;
  }

  get isTrusted(): boolean {
    return this.#state.isTrusted ?? false;
  }

  get timeStamp(): number {
    return 0;
  }

  get cancelBubble(): boolean {
    return this.#cancelsBubble;
  }

  set cancelBubble(value: boolean) {
    this.#cancelsBubble = !!value;
  }

  composedPath(): EventTarget[] {
    const { isDispatching, target } = this.#state;
    return isDispatching && target ? [target] : [];
  }

  preventDefault(): void {
    this.#state.isCancelled = true;
  }

  stopPropagation(): void {
    this.#cancelsBubble = true;
  }

  stopImmediatePropagation(): void {
    this.#state.isStopped = true;
  }
}

/** Returns a subclass of `Event` that converts each of its options to a property. */
function defineEventClass(
  name: string,
  converters: Record<string, (value: unknown) => unknown>,
): new (type: string, options?: EventOptions & Record<string, unknown>) => Event {
  const eventClass = class extends Event {
    constructor(...parameters: [string, (EventOptions & Record<string, unknown>)?]) {
      super(...parameters);
      for (const [key, convert] of Object.entries(converters))
        Object.defineProperty(this, key, { value: convert(parameters[1]?.[key]), enumerable: true });
    }
  };
  defineTag(Object.defineProperty(eventClass, "name", { value: name }));
  return eventClass;
}

const convertOptionalText = (value: unknown = ""): string => convertToText(value);
const convertOptionalValue = (value: unknown = null): unknown => value;
const convertInteger = (value: unknown): number => Number(value) | 0;

export const CustomEvent = defineEventClass("CustomEvent", { detail: (value) => value });

export const CloseEvent = defineEventClass("CloseEvent", {
  wasClean: Boolean,
  reason: convertOptionalText,
  code: convertInteger,
});

export const MessageEvent = defineEventClass("MessageEvent", {
  ports: () => [],
  source: () => null,
  lastEventId: convertOptionalText,
  origin: convertOptionalText,
  data: convertOptionalValue,
});

export const ErrorEvent = defineEventClass("ErrorEvent", {
  filename: convertOptionalText,
  message: convertOptionalText,
  lineno: convertInteger,
  colno: convertInteger,
  error: (value) => value,
});

/** Dispatches `event`, and returns the results of its listeners. `handleError` receives their exceptions. */
export let callListeners: (
  target: EventTarget,
  event: Event,
  isTrusted: boolean,
  handleError?: (error: unknown) => void,
) => unknown[];

let hasListeners: (target: EventTarget, type: string) => boolean;

export function reportError(error: unknown): void {
  host.log("error", `uncaught exception: ${describeError(error)}`);
}

function convertListenerOptions(options: ListenerOptions | boolean | undefined): ListenerOptions {
  const converted = Object(options) === options ? (options as ListenerOptions) : { capture: !!options };
  if (converted.capture || converted.passive)
    throw new TypeError("the options capture and passive must be false");
  return converted;
}

export class EventTarget {
  readonly #listeners = new Map<string, Map<Callback, Listener>>();

  static {
    callListeners = (target, event, isTrusted, handleError = reportError) => {
      const state = getDispatchState(event);
      if (state.isDispatching)
        throw new DOMException("the event is already being dispatched", "InvalidStateError");
      Object.assign(state, { target, isTrusted, isDispatching: true });
      const listeners = target.#listeners.get(event.type);
      const results: unknown[] = [];
      const callListener = (callback: Callback): void => {
        try {
          results.push(
            typeof callback === "function" ? callback.call(target, event) : callback.handleEvent(event),
          );
        } catch (error) {
          handleError(error);
        }
      };
      try {
        // On workerd, a handler property works on any target, and precedes the listeners.
        const handler: unknown =
          DEFINES_HANDLERS in target ? undefined : Reflect.get(target, `on${event.type}`);
        if (typeof handler === "function") callListener(handler as Callback);
        for (const [callback, listener] of [...(listeners ?? [])]) {
          if (state.isStopped) break;
          // An earlier listener may have removed this one.
          if (listeners?.get(callback) !== listener) continue;
          if (listener.runsOnce) listeners.delete(callback);
          callListener(callback);
        }
      } finally {
        state.isDispatching = false;
      }
      return results;
    };
    hasListeners = (target, type) => Boolean(target.#listeners.get(type)?.size);
    requireArguments(this, { addEventListener: 2, removeEventListener: 2 });
  }

  addEventListener(type: string, callback: Callback | null, options?: ListenerOptions | boolean): void {
    const key = convertToText(type);
    if (callback === null || callback === undefined) return;
    if (typeof callback !== "function" && typeof callback.handleEvent !== "function")
      throw new TypeError("a listener must be a function or have a handleEvent() method");
    const { once, signal } = convertListenerOptions(options);
    const listeners = this.#listeners.get(key) ?? new Map<Callback, Listener>();
    if (signal?.aborted || listeners.has(callback)) return;
    this.#listeners.set(key, listeners.set(callback, { runsOnce: !!once }));
    signal?.addEventListener("abort", () => listeners.delete(callback));
  }

  removeEventListener(type: string, callback: Callback, options?: ListenerOptions | boolean): void {
    convertToOptions(callback);
    convertListenerOptions(options);
    this.#listeners.get(convertToText(type))?.delete(callback);
  }

  dispatchEvent(event: Event): boolean {
    callListeners(this, event, false);
    // workerd ignores `cancelable` here.
    return !getDispatchState(event).isCancelled;
  }
}

/** Defines `on<type>` for each type. A handler runs among the listeners, in the position of its first assignment. */
export function defineEventHandlers(targetClass: { prototype: EventTarget }, types: string[]): void {
  Object.defineProperty(targetClass.prototype, DEFINES_HANDLERS, { value: true });
  for (const type of types) {
    const listeners = new WeakMap<EventTarget, { handler: unknown; handleEvent(event: Event): unknown }>();
    Object.defineProperty(targetClass.prototype, `on${type}`, {
      configurable: true,
      get(this: EventTarget): unknown {
        return listeners.get(this)?.handler ?? null;
      },
      set(this: EventTarget, handler: unknown): void {
        const listener = listeners.get(this) ?? {
          handler,
          handleEvent: (event: Event): unknown =>
            typeof listener.handler === "function" && listener.handler.call(this, event),
        };
        listeners.set(this, listener);
        listener.handler = Object(handler) === handler ? handler : null;
        if (listener.handler) this.addEventListener(type, listener);
        else this.removeEventListener(type, listener);
      },
    });
  }
}

const CONSTRUCTION_KEY = Symbol("constructionKey");

let abortSignal: (signal: AbortSignal, reason: unknown) => void;

/** Whether an abort would reach a listener, or a result of `any`. */
export let isSignalObserved: (signal: AbortSignal) => boolean;

export class AbortSignal extends EventTarget {
  #reason: unknown;
  /** The results of `any` that this signal aborts. */
  readonly #dependents = new Set<AbortSignal>();

  static {
    abortSignal = (signal, reason = new DOMException("The operation was aborted", "AbortError")) => {
      // All dependents have their reason before the first listener runs.
      const signals = new Set(signal.aborted ? [] : [signal]);
      for (const signal of signals) {
        signal.#reason = reason;
        for (const dependent of signal.#dependents) if (!dependent.aborted) signals.add(dependent);
        signal.#dependents.clear();
      }
      for (const signal of signals) callListeners(signal, new Event("abort"), true);
    };
    isSignalObserved = (signal) => hasListeners(signal, "abort") || signal.#dependents.size > 0;
    defineEventHandlers(this, ["abort"]);
  }

  static abort(reason?: unknown): AbortSignal {
    const signal = new AbortSignal(CONSTRUCTION_KEY);
    abortSignal(signal, reason);
    return signal;
  }

  static timeout(delayMs: number): AbortSignal {
    if (arguments.length === 0) throw new TypeError("timeout() requires a delay");
    const signal = new AbortSignal(CONSTRUCTION_KEY);
    setTimeout(
      () => abortSignal(signal, new DOMException("The operation was aborted due to timeout", "TimeoutError")),
      +delayMs,
    );
    return signal;
  }

  static any(iterable: Iterable<AbortSignal>): AbortSignal {
    const sources = [...iterable];
    if (typeof iterable === "string" || !sources.every((source) => source instanceof AbortSignal))
      throw new TypeError("any() takes a list of abort signals");
    const signal = new AbortSignal(CONSTRUCTION_KEY);
    for (const source of sources) {
      if (source.aborted) abortSignal(signal, source.reason);
      if (signal.aborted) break;
      source.#dependents.add(signal);
      signal.addEventListener("abort", () => source.#dependents.delete(signal));
    }
    return signal;
  }

  constructor(key: symbol) {
    if (key !== CONSTRUCTION_KEY) throw new TypeError("an AbortSignal comes from an AbortController");
    super();
  }

  get aborted(): boolean {
    return this.#reason !== undefined;
  }

  get reason(): unknown {
    return this.#reason;
  }

  throwIfAborted(): void {
    if (this.aborted) throw this.#reason;
  }
}

export class AbortController {
  readonly #signal = new AbortSignal(CONSTRUCTION_KEY);

  get signal(): AbortSignal {
    return this.#signal;
  }

  abort(reason?: unknown): void {
    abortSignal(this.#signal, reason);
  }
}

for (const target of [AbortController, AbortSignal, Event, EventTarget]) defineTag(target);
