// Predicts whether an exception will fail a handler or be caught, before promise jobs have carried it there.
//
// Each link says that the rejection of one promise is certain to reject another: an `await` or a `return` that no
// `catch` guards, a `then` without a rejection callback, a `finally` or a `Promise.all`. A missing link only
// leaves the outcome open, but a wrong one would roll back the writes of a call that succeeds.

import { host } from "./host.ts";

/** Bounds the search, because promises that wait for each other form a cycle. */
const MAX_LINK_COUNT = 10_000;

/** What the rejection of a promise causes. All fields are undefined once the link is removed. */
interface Link {
  handlerId: number | undefined;
  /** The promise that the exception rejects, if that is known. */
  promise: Promise<unknown> | undefined;
  /** Only a handler has this. It is called after a rollback for an `error` that has yet to arrive. */
  expectFailure?: (error: unknown) => void;
}

/** An async function's activation, a promise callback or a handler, which may wait for a promise. */
export interface Waiter extends Link {
  handlerId: number;
  latestLink: Link | undefined;
}

/** No link refers to its key or its waiter. Such a cycle would keep each call's result until a cycle collection. */
const links = new WeakMap<Promise<unknown>, Link>();

/** Records that `waiter` fails if `value` is a promise that is rejected, and returns `value`. */
export function linkWaiter<T>(waiter: Waiter, value: T): T {
  if (!(value instanceof Promise)) return value;
  const { handlerId, promise, expectFailure } = waiter;
  // Of the handlers that share a promise, the first is the one whose code settles it.
  if ((links.get(value)?.handlerId ?? handlerId) === handlerId)
    links.set(value, (waiter.latestLink = { handlerId, promise, expectFailure }));
  return value;
}

/** Removes the link of `waiter`, which is not a handler, so that a settled promise keeps no later one in memory. */
export function unlinkWaiter(waiter: Waiter): void {
  const link = waiter.latestLink;
  if (link !== undefined) link.handlerId = link.promise = waiter.latestLink = undefined;
}

/** Returns the handler of `thrower`, if the exception that leaves `thrower` is certain to fail it. */
export function findFailingHandler(thrower: Waiter): Link | undefined {
  let link: Link | undefined = thrower;
  for (let linkCount = 0; link?.promise !== undefined && linkCount < MAX_LINK_COUNT; linkCount++)
    link = links.get(link.promise);
  return link?.expectFailure && link.handlerId === thrower.handlerId ? link : undefined;
}

export const asyncGeneratorPrototype = Reflect.get(
  Object.getPrototypeOf(async function* () {}) as object,
  "prototype",
) as AsyncGenerator;

/** Stands for any `catch` block or rejection callback. */
const CATCHER = {};

/** The promises whose rejection reaches a `catch` block or a rejection callback. */
const guardedPromises = new WeakSet<object>([CATCHER]);

/** Where a rejection goes besides its link: to a promise, a promise's `reject` function or an async generator. */
const targets = new WeakMap<object, object>();

/** The target of the loop or `yield*` that takes each async generator's values. */
const consumers = new WeakMap<object, object>();

/** Records that an exception of `value`, if it is a promise or an async generator, reaches `target`. Returns `value`. */
export function forwardException<T>(target: object | undefined, value: T): T {
  if (target === undefined || typeof value !== "object" || value === null) return value;
  if (value instanceof Promise) targets.set(value, target);
  else if (Object.prototype.isPrototypeOf.call(asyncGeneratorPrototype, value)) consumers.set(value, target);
  return value;
}

/** The same for the operand of `for await` or `yield*`, which may also be an array of promises. */
export function forwardIteration<T>(values: T, target: object = CATCHER): T {
  if (Array.isArray(values)) values.forEach((value: unknown) => forwardException(target, value));
  return forwardException(target, values);
}

/** Records that an exception of `generator` rejects `result`, which its `next` method returned. */
export function linkGeneratorResult(generator: object, result: Promise<unknown>): void {
  targets.set(generator, forwardException(consumers.get(generator), result));
}

/** Records that the rejection of `value`, if it is a promise, will be caught. Returns `value`. */
export function guardPromise<T>(value: T): T {
  if (value instanceof Promise) guardedPromises.add(value);
  return value;
}

/** Returns the promise that `reject` would reject now. A race that has ended has none. */
export function findPendingTarget(reject: object): Promise<unknown> | undefined {
  const promise = host.getRejectTarget(reject);
  return host.isPending(promise) ? promise : undefined;
}

/** Returns whether a `catch` is known to wait for the exception of `source`, a promise or an async generator. */
export function isGuarded(source: object | undefined): boolean {
  const reached = new Set([source]);
  for (const node of reached) {
    if (node === undefined) continue;
    if (guardedPromises.has(node)) return true;
    if (reached.size > MAX_LINK_COUNT) break;
    const target = targets.get(node);
    reached.add(links.get(node as Promise<unknown>)?.promise);
    reached.add(typeof target === "function" ? findPendingTarget(target) : target);
  }
  return false;
}
