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

/** The promises whose rejection reaches a `catch` block or a rejection callback. */
const guardedPromises = new WeakSet<Promise<unknown>>();

/** The result of the latest `Promise.race` that each promise entered. */
const races = new WeakMap<Promise<unknown>, Promise<unknown>>();

/** Records that the rejection of `value`, if it is a promise, will be caught. Returns `value`. */
export function guardPromise<T>(value: T): T {
  if (value instanceof Promise) guardedPromises.add(value);
  return value;
}

export function linkRace(race: Promise<unknown>, value: unknown): void {
  if (value instanceof Promise) races.set(value, race);
}

/** Returns whether a `catch` is known to wait for the rejection of `promise`. */
export function isGuarded(promise: Promise<unknown> | undefined): boolean {
  for (let linkCount = 0; promise !== undefined && linkCount < MAX_LINK_COUNT; linkCount++) {
    if (guardedPromises.has(promise)) return true;
    const race = races.get(promise);
    promise = links.get(promise)?.promise ?? (race && host.isPending(race) ? race : undefined);
  }
  return false;
}
