// Gives promise callbacks the tracking that `src/instrumentation/` gives async functions.

import { host } from "./host.ts";
import { guardPromise, linkRace, linkWaiter } from "./propagation.ts";
import { finishAwait, getCurrentJob, type Job, recordCatch, recordThrow } from "./transaction.ts";

export const nativeThen = Reflect.get(Promise.prototype, "then");
const nativeFinally = Reflect.get(Promise.prototype, "finally");
const nativeAll = Reflect.get(Promise, "all") as (values: unknown) => Promise<unknown>;
const nativeRace = Reflect.get(Promise, "race") as typeof nativeAll;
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

// `catch`, `finally` and the combinators call this too.
Promise.prototype.then = function then(this: Promise<unknown>, onFulfilled, onRejected) {
  const origin = getCurrentJob();
  const catches =
    typeof onRejected === "function" && !isAddingFinalizer && host.getClassId(onRejected) !== REJECT_CLASS_ID;
  const result = nativeThen.call(
    this,
    trackCallback(onFulfilled, origin),
    trackCallback(onRejected, origin, catches),
  );
  origin.promise = result;
  if (catches) void guardPromise(this);
  else if (typeof onRejected !== "function" || isAddingFinalizer) void linkWaiter(origin, this);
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

Promise.race = function race(this: PromiseConstructor, values: unknown) {
  const result = nativeRace.call(this, values);
  if (Array.isArray(values)) values.forEach((value: unknown) => linkRace(result, value));
  return result as Promise<never>;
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
