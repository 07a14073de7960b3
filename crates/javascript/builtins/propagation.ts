// Predicts whether an exception will fail a handler, before promise jobs have carried it there.
//
// Each link says that the rejection of one promise is certain to reject another: an `await` or a `return` that no
// `catch` guards, a `then` without a rejection callback, a `finally` or a `Promise.all`. A missing link only
// leaves the outcome open, but a wrong one would roll back the writes of a call that succeeds.

/** Bounds the search, because promises that wait for each other form a cycle. */
const MAX_LINK_COUNT = 10_000;

/** An async function's activation, a promise callback or a handler, which may wait for a promise. */
export interface Waiter {
  handlerId: number;
  /** The promise that its exception rejects, if that is known. */
  promise: Promise<unknown> | undefined;
  /** The promise to which it is linked. */
  awaitedPromise: Promise<unknown> | undefined;
  /** Only a handler has this. It is called after a rollback for an `error` that has yet to arrive. */
  expectFailure?: (error: unknown) => void;
}

const waiters = new WeakMap<Promise<unknown>, Waiter>();

/** Records that `waiter` fails if `value` is a promise that is rejected, and returns `value`. */
export function linkWaiter<T>(waiter: Waiter, value: T): T {
  // Of the handlers that share a promise, the first is the one whose code settles it.
  if (value instanceof Promise && (waiters.get(value) ?? waiter).handlerId === waiter.handlerId) {
    waiters.set(value, waiter);
    waiter.awaitedPromise = value;
  }
  return value;
}

/** Removes the link of `waiter`, so that a settled promise does not keep later ones in memory. */
export function unlinkWaiter(waiter: Waiter): void {
  if (waiter.awaitedPromise === undefined) return;
  waiters.delete(waiter.awaitedPromise);
  waiter.awaitedPromise = undefined;
}

/** Returns the handler of `thrower`, if the exception that leaves `thrower` is certain to fail it. */
export function findFailingHandler(thrower: Waiter): Waiter | undefined {
  let waiter: Waiter | undefined = thrower;
  for (let linkCount = 0; waiter?.promise !== undefined && linkCount < MAX_LINK_COUNT; linkCount++)
    waiter = waiters.get(waiter.promise);
  return waiter?.expectFailure && waiter.handlerId === thrower.handlerId ? waiter : undefined;
}
