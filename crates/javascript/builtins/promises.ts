// Gives promise callbacks the tracking that `src/instrumentation/` gives async functions.

import { hasExceptions, setCaught, setDiscarded } from "./exceptions.ts";
import { host } from "./host.ts";
import {
  asyncGeneratorPrototype,
  findPendingTarget,
  forwardException,
  guardPromise,
  isGuarded,
  linkGeneratorResult,
  linkWaiter,
} from "./propagation.ts";
import { finishAwait, getCurrentJob, type Job, recordCatch, recordThrow } from "./transaction.ts";

export const nativeThen = Reflect.get(Promise.prototype, "then");
const nativeFinally = Reflect.get(Promise.prototype, "finally");
const nativeAll = Reflect.get(Promise, "all") as (values: unknown) => Promise<unknown>;
const nativeNext = Reflect.get(asyncGeneratorPrototype, "next");
const nativeFromAsync = Reflect.get(Array, "fromAsync") as (...parameters: unknown[]) => Promise<never>;

/** A promise's own `reject` function passes an exception on, and does not catch it. */
const REJECT_CLASS_ID = host.getClassId(Promise.withResolvers().reject);

/** Set while `finally` calls `then`, with a callback that passes an exception on. */
let isAddingFinalizer = false;

function trackCallback<T>(callback: T, origin: Job, catches = false): T {
  if (typeof callback !== "function") return callback;
  return ((value: unknown) => {
    if (catches) recordCatch(value);
    try {
      return linkWaiter(origin, (callback as (value: unknown) => unknown)(finishAwait(origin, value)));
    } catch (error) {
      throw recordThrow(error, origin);
    }
  }) as T;
}

/** Wraps a promise's own `reject` function, which discards the exception if that promise is already settled. */
function trackReject(reject: (error: unknown) => unknown, origin: Job): (error: unknown) => unknown {
  return (error) => {
    if (hasExceptions) {
      const target = findPendingTarget(reject);
      if (target === undefined) setDiscarded(error);
      else if (isGuarded(target)) setCaught(error, true);
    }
    return reject(finishAwait(origin, error));
  };
}

// `catch`, `finally` and the combinators call this too.
Promise.prototype.then = function then(this: Promise<unknown>, onFulfilled, onRejected) {
  const origin = getCurrentJob();
  const rejects = typeof onRejected === "function" && host.getClassId(onRejected) === REJECT_CLASS_ID;
  const catches = typeof onRejected === "function" && !isAddingFinalizer && !rejects;
  const result = nativeThen.call(
    this,
    trackCallback(onFulfilled, origin),
    rejects ? trackReject(onRejected, origin) : trackCallback(onRejected, origin, catches),
  );
  origin.promise = result;
  if (catches) void guardPromise(this);
  else if (rejects) void forwardException(onRejected, this);
  else void linkWaiter(origin, this);
  return result as Promise<never>;
};

Promise.prototype.finally = function (this: Promise<unknown>, onFinally) {
  isAddingFinalizer = true;
  try {
    return nativeFinally.call(this, onFinally);
  } finally {
    isAddingFinalizer = false;
  }
};
Object.defineProperty(Reflect.get(Promise.prototype, "finally"), "name", { value: "finally" });

Promise.all = function all(this: PromiseConstructor, values: unknown) {
  const origin = getCurrentJob(nativeAll.call(this, values));
  if (Array.isArray(values)) values.forEach((value: unknown) => linkWaiter(origin, value));
  return origin.promise as Promise<never>;
};

let resumedGenerator: object | undefined;

/** Returns the async generator whose body starts now. */
export function getResumedGenerator(): object | undefined {
  return resumedGenerator;
}

asyncGeneratorPrototype.next = function next(this: AsyncGenerator, value?: unknown) {
  // eslint-disable-next-line @typescript-eslint/no-this-alias -- the generator's body reads it
  resumedGenerator = this;
  const result = nativeNext.call(this, value);
  resumedGenerator = undefined;
  linkGeneratorResult(Object(this) as object, result);
  return result;
};

Reflect.set(
  Array,
  "fromAsync",
  function fromAsync(this: unknown, values: unknown, ...[map, receiver]: unknown[]) {
    if (typeof map !== "function") return nativeFromAsync.call(this, values, map);
    const origin = getCurrentJob();
    const mapValue = (value: unknown, index: number): unknown =>
      trackCallback((): unknown => map.call(receiver, value, index), origin)();
    return (origin.promise = nativeFromAsync.call(this, values, mapValue));
  },
);
