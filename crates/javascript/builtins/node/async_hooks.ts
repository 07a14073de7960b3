// `node:async_hooks`. The stores are a part of the context, which QuickJS copies to each promise reaction.
//
// Each handler starts with a new context, and no map of stores is ever changed, so no other handler sees a store.

import {
  type Context,
  createDirectContext,
  currentSession,
  getContext,
  hideStores,
  setContext,
} from "../context.ts";
import { host } from "../host.ts";
import * as namespace from "./async_hooks.ts";
import { checkFunction } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";

type Stores = ReadonlyMap<object, unknown> | undefined;
type Callback = (...parameters: unknown[]) => unknown;
type Runner = (callback: Callback, receiver: unknown, parameters: unknown[]) => unknown;

/** Unlike `getContext`, it works in top-level code, and does not end the fast path of a direct call. */
function getStores(): Stores {
  return (host.getAsyncContext() as Context | undefined)?.stores;
}

function runWithStores(
  stores: Stores,
  callback: Callback,
  receiver: unknown,
  parameters: unknown[],
): unknown {
  checkFunction("callback", callback);
  const isTopLevel = currentSession === undefined;
  const context = isTopLevel ? host.getAsyncContext() : getContext();
  // Top-level code has no handler. As for an untracked direct call, a job that it leaves to a turn is discarded.
  if (isTopLevel) host.setAsyncContext(hideStores({ ...createDirectContext(), stores }, undefined));
  else setContext({ ...context, stores });
  try {
    return callback.apply(receiver, parameters);
  } finally {
    if (isTopLevel) host.setAsyncContext(context);
    else setContext(context);
  }
}

/** Returns a function that runs callbacks with the present stores, as code of the handler that then calls it. */
function captureStores(): Runner {
  const stores = getStores();
  const sessionId = stores && currentSession?.id;
  return (callback, receiver, parameters) => {
    if (sessionId !== undefined && sessionId !== currentSession?.id)
      throw new Error("this function is bound to the AsyncLocalStorage stores of another entity instance");
    return runWithStores(stores, callback, receiver, parameters);
  };
}

export class AsyncLocalStorage {
  readonly name: string;
  readonly #defaultValue: unknown;
  /** The key of the stores. `disable` replaces it. */
  #key = {};

  constructor(options?: { name?: string; defaultValue?: unknown }) {
    this.name = String(options?.name ?? "");
    this.#defaultValue = options?.defaultValue;
  }

  static bind(callback: Callback): Callback {
    return AsyncResource.bind(callback);
  }

  static snapshot(): (callback: Callback, ...parameters: unknown[]) => unknown {
    const run = captureStores();
    return (callback, ...parameters) => run(callback, undefined, parameters);
  }

  getStore(): unknown {
    const stores = getStores();
    return stores?.has(this.#key) ? stores.get(this.#key) : this.#defaultValue;
  }

  run(store: unknown, callback: Callback, ...parameters: unknown[]): unknown {
    return runWithStores(new Map(getStores()).set(this.#key, store), callback, undefined, parameters);
  }

  exit(callback: Callback, ...parameters: unknown[]): unknown {
    return this.run(undefined, callback, ...parameters);
  }

  enterWith(store: unknown): void {
    setContext({ ...getContext(), stores: new Map(getStores()).set(this.#key, store) });
  }

  disable(): void {
    this.#key = {};
  }
}

export class AsyncResource {
  readonly #run = captureStores();

  static bind(callback: Callback, _type?: string, receiver?: unknown): Callback {
    return new AsyncResource().bind(callback, receiver);
  }

  runInAsyncScope(callback: Callback, receiver?: unknown, ...parameters: unknown[]): unknown {
    return this.#run(callback, receiver, parameters);
  }

  bind(callback: Callback, receiver?: unknown): Callback {
    const run = this.#run;
    function runBound(this: unknown, ...parameters: unknown[]): unknown {
      return run(callback, receiver === undefined ? this : receiver, parameters);
    }
    return Object.defineProperty(runBound, "length", { value: checkFunction("callback", callback).length });
  }

  /** There are no hooks to inform. */
  emitDestroy(): this {
    return this;
  }
}

export default collectExports(namespace);
