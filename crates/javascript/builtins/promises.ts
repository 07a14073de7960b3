// Gives promise callbacks the tracking that `src/instrumentation/` gives async functions.

import { linkWaiter } from "./propagation.ts";
import { finishAwait, getCurrentJob, type Job, recordThrow } from "./transaction.ts";

export const nativeThen = Reflect.get(Promise.prototype, "then");
const nativeFinally = Reflect.get(Promise.prototype, "finally");
const nativeAll = Reflect.get(Promise, "all") as (values: unknown) => Promise<unknown>;

/** The origin of the latest call of `then`. */
let latestOrigin: Job | undefined;

function trackCallback<T>(callback: T, origin: Job): T {
  if (typeof callback !== "function") return callback;
  return ((value: unknown) => {
    try {
      return linkWaiter(origin, (callback as (value: unknown) => unknown)(finishAwait(origin, value)));
    } catch (error) {
      throw recordThrow(error, origin);
    }
  }) as T;
}

// `catch`, `finally` and the combinators call this too.
Promise.prototype.then = function then(this: Promise<unknown>, onFulfilled, onRejected) {
  const origin = (latestOrigin = getCurrentJob());
  const result = nativeThen.call(this, trackCallback(onFulfilled, origin), trackCallback(onRejected, origin));
  origin.promise = result;
  if (typeof onRejected !== "function") void linkWaiter(origin, this);
  return result as Promise<never>;
};

Promise.prototype.finally = function (this: Promise<unknown>, onFinally) {
  const result = nativeFinally.call(this, onFinally);
  if (latestOrigin?.promise === result) void linkWaiter(latestOrigin, this);
  return result;
};
Object.defineProperty(Reflect.get(Promise.prototype, "finally"), "name", { value: "finally" });

Promise.all = function all(this: PromiseConstructor, values: unknown) {
  const origin = getCurrentJob(nativeAll.call(this, values));
  if (Array.isArray(values)) values.forEach((value: unknown) => linkWaiter(origin, value));
  return origin.promise as Promise<never>;
};
