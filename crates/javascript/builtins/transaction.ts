// Transaction boundaries within one turn.
//
// A turn runs an event's handler and then promise jobs, which may belong to several calls. In an `Entity` each
// job is one transaction. It stays open until a later job needs its own, so that an exception that is still on
// its way up a chain of async functions can roll it back. A failing handler never rolls back a job that
// belongs to another one. `src/instrumentation.rs` inserts the calls that tell whose a job is.

import { host } from "./host.ts";
import { currentSession, type Session } from "./session.ts";

const NO_JOB = -1;
const NO_HANDLER = 0;

let jobIndex = 0;
let transactionJobIndex = NO_JOB;
let savepointCount = 0;

/** Counts transactions that ended with a commit. */
export let commitCount = 0;

/** A promise job, or the synchronous part of a handler. */
interface Job {
  index: number;
  handlerId: number;
}

let lastHandlerId = NO_HANDLER;

/** The handler whose work the current job continues. */
let currentHandlerId = NO_HANDLER;

/** The latest exception that left an async function or a promise callback in the open transaction's job. */
let thrown: { error: unknown; handlerId: number; endedJob: boolean } | undefined;

/** The results of the async handlers that have not been answered yet, by handler id. */
export const handlerPromises = new Map<number, Promise<unknown>>();

/** Assigns the current job to a new handler, and returns its id. */
export function beginHandler(): number {
  return (currentHandlerId = ++lastHandlerId);
}

export function getCurrentJob(): Job {
  return { index: jobIndex, handlerId: currentHandlerId };
}

/** Records that code which started in `origin` runs again, and returns `value`. */
export function continueJob<T>(origin: Job, value?: T): T | undefined {
  if (currentHandlerId === NO_HANDLER) currentHandlerId = origin.handlerId;
  return value;
}

/** Records that `error` leaves a function that started in `origin` (by default the current job), and returns it. */
export function recordThrow(error: unknown, origin: Job = getCurrentJob()): unknown {
  continueJob(origin);
  if (transactionJobIndex === jobIndex) {
    thrown = { error, handlerId: currentHandlerId, endedJob: origin.index !== jobIndex };
  }
  return error;
}

/** Gives a callback of `Promise.prototype.then` the tracking that instrumentation gives an async function. */
export function trackCallback<T>(callback: T): T {
  if (typeof callback !== "function") return callback;
  const origin = getCurrentJob();
  return ((value: unknown) => {
    try {
      return (callback as (value: unknown) => unknown)(continueJob(origin, value));
    } catch (error) {
      throw recordThrow(error, origin);
    }
  }) as T;
}

/** Precedes each read, write and outgoing message. */
export function enterTransaction(session: Session): void {
  if (session !== currentSession) {
    throw new Error(
      "this object belongs to an instance that no longer exists; do not keep `ctx` in a module-level variable",
    );
  }
  if (transactionJobIndex === jobIndex) return;
  if (transactionJobIndex !== NO_JOB && savepointCount === 0 && !session.entityClass.isDurableObject) {
    host.commit();
    commitCount++;
  }
  transactionJobIndex = jobIndex;
  thrown = undefined;
}

/** Precedes a response and the end of a turn, both of which commit. */
export function endTransaction(): void {
  if (savepointCount > 0)
    throw new Error("the callback of storage.transaction() may await only storage operations");
  transactionJobIndex = NO_JOB;
  thrown = undefined;
  commitCount++;
}

/** Rolls back the open transaction of an `Entity`, if the current job opened it. */
export function rollBackCurrentJob(): void {
  if (transactionJobIndex === jobIndex) rollBackTransaction();
}

/** Rolls back the open transaction of an `Entity`, if its job threw `error` for the handler that now fails. */
export function rollBackJobThatThrew(error: unknown, handlerId: number): void {
  if (thrown?.handlerId === handlerId && Object.is(thrown.error, error)) rollBackTransaction();
}

/** The same for a rejection that nothing handles. Code that went on after the throw keeps its writes. */
export function rollBackJobThatEnded(error: unknown, handlerId: number): void {
  if (thrown?.endedJob) rollBackJobThatThrew(error, handlerId);
}

/** Exempts the open transaction from `rollBackJobThatThrew`, because a successful response may depend on it. */
export function keepTransaction(): void {
  thrown = undefined;
}

/** The value of `commitCount` at the latest rollback. */
export let commitCountAtRollback = -1;

function rollBackTransaction(): void {
  if (currentSession?.entityClass.isDurableObject || savepointCount > 0) return;
  host.rollBack();
  transactionJobIndex = NO_JOB;
  thrown = undefined;
  commitCountAtRollback = commitCount;
}

export function beginSavepoint(session: Session): void {
  enterTransaction(session);
  host.beginSavepoint();
  savepointCount++;
}

export function endSavepoint(keepsChanges: boolean): void {
  savepointCount--;
  if (keepsChanges) host.releaseSavepoint();
  else host.rollBackSavepoint();
}

const emptyQueueWaiters: (() => void)[] = [];

/** Resolves when no other job can run, so that a savepoint that spans jobs holds only its own code's writes. */
export function waitForEmptyJobQueue(): Promise<void> {
  if (savepointCount > 0) throw new Error("storage.transaction() cannot start inside another transaction");
  return new Promise((resolve) => emptyQueueWaiters.push(resolve));
}

function resumeEmptyQueueWaiter(): boolean {
  if (emptyQueueWaiters.length === 0 || savepointCount > 0) return false;
  emptyQueueWaiters.shift()?.();
  return true;
}

/** Ends the current job, and runs promise jobs until there are none. */
export function runJobs(): void {
  do {
    if (thrown !== undefined) {
      const promise = handlerPromises.get(thrown.handlerId);
      if (promise !== undefined && host.isRejected(promise)) rollBackCurrentJob();
    }
    currentHandlerId = NO_HANDLER;
    jobIndex++;
  } while (host.runJob() || resumeEmptyQueueWaiter());
}
