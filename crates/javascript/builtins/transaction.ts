// Transaction boundaries within one turn.
//
// A turn runs an event's handler and then promise jobs, which may belong to several calls. In an `Entity` each
// job is one transaction. An exception that is certain to fail its handler rolls the job back before any other job
// runs. Otherwise the transaction stays open until a later job needs its own, so that the exception can still roll
// it back if it arrives. `src/instrumentation/` inserts the calls that tell whose a job is.
//
// A transaction in which code wrote and then threw commits only once the exception is known to be caught. Until
// then later jobs join it, and the end of the turn rolls it back. If code that does not fail has relied on a
// transaction that is rolled back, the instance is aborted, which fails its calls and discards queued responses.

import { describeError } from "./errors.ts";
import {
  addException,
  clearExceptions,
  endSavepointExceptions,
  findUncaughtException,
  hasExceptions,
  isDiscarded,
  listUnguardedExceptions,
  removeGuardedExceptions,
  setCaught,
  setDiscarded,
} from "./exceptions.ts";
import { host } from "./host.ts";
import { findFailingHandler, isGuarded, unlinkWaiter, type Waiter } from "./propagation.ts";
import { currentSession, type Session, startSession } from "./session.ts";

const NO_JOB = -1;
const NO_HANDLER = 0;

let jobIndex = 0;
let transactionJobIndex = NO_JOB;
let savepointCount = 0;

/** Set while the open transaction includes work of this session's constructor. */
let constructedSession: Session | undefined;

/** A promise job, or the synchronous part of a handler, as the origin of a waiter. */
export interface Job extends Waiter {
  index: number;
}

let lastHandlerId = NO_HANDLER;

/** The handler whose work the current job continues. */
let currentHandlerId = NO_HANDLER;

interface Thrown {
  error: unknown;
  handlerId: number;
  origin: Job;
  endedJob: boolean;
  /** The first job that caught `error` and did not throw it again. */
  catchJobIndex?: number | undefined;
}

/** The latest exception that left an async function or a promise callback in the open transaction's job. */
let thrown: Thrown | undefined;

/** Set if later jobs have joined the open transaction because of `error`, or responded while it was open. */
let joined: { error: unknown; hasOtherHandler: boolean } | undefined;

/** The results of the async handlers that have not been answered yet, by handler id. */
export const handlerPromises = new Map<number, Promise<unknown>>();

/** Assigns the current job to a new handler, and returns its id. */
export function beginHandler(): number {
  return (currentHandlerId = ++lastHandlerId);
}

/** Returns the origin of code that starts now, and whose exception rejects `promise`. */
export function getCurrentJob(promise?: Promise<unknown>): Job {
  return { index: jobIndex, handlerId: currentHandlerId, promise, latestLink: undefined };
}

/** Records that code which started in `origin` runs again. */
export function continueJob(origin: Job): void {
  if (currentHandlerId === NO_HANDLER) currentHandlerId = origin.handlerId;
}

/** The same for code that has received the `value` that it waited for. Returns `value`. */
export function finishAwait<T>(origin: Job, value: T): T {
  continueJob(origin);
  unlinkWaiter(origin);
  return value;
}

/** Records that `error` leaves a function that started in `origin` (by default the current job), and returns it. */
export function recordThrow(error: unknown, origin: Job = getCurrentJob(), generator?: object): unknown {
  continueJob(origin);
  recordRethrow(error);
  if (transactionJobIndex === jobIndex) {
    thrown = { error, handlerId: currentHandlerId, origin, endedJob: origin.index !== jobIndex };
    const { promise } = origin;
    if ((promise && host.hasWrittenSince(promise)) ?? host.hasJobWritten())
      holdTransaction(error, promise ?? generator, thrown.endedJob);
    rollBackIfHandlerWillFail();
  }
  return recordPropagation(error, origin);
}

/** Records a rejection that has no handler yet. A built-in such as `new Promise` reports an exception only thus. */
export function recordRejection(error: unknown, promise: Promise<unknown>): void {
  recordRethrow(error);
  if (transactionJobIndex !== jobIndex || !host.hasWrittenSince(promise)) return;
  if (thrown === undefined || !Object.is(thrown.error, error)) recordThrow(error, getCurrentJob(promise));
  else if (thrown.origin.promise !== promise) holdTransaction(error, promise, false);
}

/** Records that `error` has reached a `catch` block or a rejection callback, and returns it. */
export function recordCatch(error: unknown): unknown {
  setCaught(error, true);
  if (thrown !== undefined && Object.is(thrown.error, error)) thrown.catchJobIndex ??= jobIndex;
  return error;
}

function recordRethrow(error: unknown): void {
  if (thrown?.catchJobIndex === jobIndex && Object.is(thrown.error, error)) thrown.catchJobIndex = undefined;
}

/** Keeps the open transaction of an `Entity` from committing until `error` is caught. */
function holdTransaction(error: unknown, source: object | undefined, endedJob: boolean): void {
  if (!currentSession?.entityClass.isDurableObject)
    addException({ error, handlerId: currentHandlerId, source, endedJob, savepointCount });
}

/** If an uncaught exception holds the transaction open, makes the current job a part of it and returns true. */
function joinHeldTransaction(): boolean {
  const exception = findUncaughtException();
  if (exception === undefined) return false;
  joined ??= { error: exception.error, hasOtherHandler: false };
  joined.hasOtherHandler ||= exception.handlerId !== currentHandlerId;
  return true;
}

function forgetExceptions(): void {
  clearExceptions();
  joined = undefined;
}

/** Records that an earlier job's `error` has reached a function that will not catch it, and returns it. */
export function recordPropagation(error: unknown, origin: Job): unknown {
  if (transactionJobIndex !== jobIndex && thrown !== undefined && Object.is(thrown.error, error)) {
    thrown.origin = origin;
    rollBackIfHandlerWillFail();
    if (hasExceptions && isGuarded(origin.promise)) setCaught(error, true);
  }
  return error;
}

/** Follows the constructor of `session`. If its transaction is rolled back, the instance ends. */
export function recordConstruction(session: Session): void {
  if (transactionJobIndex !== NO_JOB) constructedSession = session;
}

/** Precedes each read, write and outgoing message. */
export function enterTransaction(session: Session): void {
  if (session !== currentSession) {
    throw new Error(
      "this object belongs to an instance that no longer exists; do not keep `ctx` in a module-level variable",
    );
  }
  if (transactionJobIndex === jobIndex) return;
  if (hasExceptions && joinHeldTransaction()) {
    transactionJobIndex = jobIndex;
    return;
  }
  if (transactionJobIndex !== NO_JOB && savepointCount === 0 && !session.entityClass.isDurableObject) {
    host.commit();
    if (hasExceptions) forgetExceptions();
    constructedSession = undefined;
  }
  transactionJobIndex = jobIndex;
  thrown = undefined;
}

/** Precedes the end of a turn, which commits. */
export function endTransaction(): void {
  if (savepointCount > 0)
    throw new Error("the callback of storage.transaction() may await only storage operations");
  if (hasExceptions) rollBackUncaughtExceptions();
  transactionJobIndex = NO_JOB;
  thrown = undefined;
  constructedSession = undefined;
}

function rollBackUncaughtExceptions(): void {
  const exceptions = listUnguardedExceptions();
  // An exception that is not discarded yet waits in a `finally` block, and may be caught after the rollback.
  const fatal = exceptions.find(({ endedJob, error }) => joined ?? (!endedJob || !isDiscarded(error)));
  if (fatal !== undefined) abortInstance(fatal.error);
  else if (exceptions.length > 0) rollBackTransaction();
  forgetExceptions();
}

function abortInstance(error: unknown): void {
  host.abort(
    `${describeError(error)}\nThe instance was aborted, because nothing caught this exception and other code had run on top of the writes before it.`,
  );
}

/** Rolls back the open transaction of an `Entity`, if the current job opened it. */
export function rollBackCurrentJob(): void {
  if (transactionJobIndex === jobIndex) rollBackTransaction();
}

/** Rolls back the open transaction of an `Entity`, if its job threw `error` for the handler that now fails. */
export function rollBackJobThatThrew(error: unknown, handlerId: number): void {
  setDiscarded(error);
  if (thrown?.handlerId === handlerId && Object.is(thrown.error, error)) rollBackTransaction();
}

/** The same for a rejection that nothing handles. If other code has gone on since, `endTransaction` decides. */
export function rollBackJobThatEnded(error: unknown, handlerId: number): void {
  // A caught exception also rejects the other promises that wait for it, such as an unused result of `finally`.
  if (thrown?.catchJobIndex !== undefined && Object.is(thrown.error, error)) return;
  setCaught(error, false);
  setDiscarded(error);
  if (thrown?.endedJob && joined === undefined) rollBackJobThatThrew(error, handlerId);
}

/** Exempts the open transaction from `rollBackJobThatThrew`, because a successful response may depend on it. */
export function keepTransaction(): void {
  if (hasExceptions && !joinHeldTransaction()) forgetExceptions();
  thrown = undefined;
}

/** Rolls back the open transaction of an `Entity`, if nothing can catch the exception that its job threw. */
function rollBackIfHandlerWillFail(): void {
  if (thrown === undefined) return;
  const { error, handlerId, origin } = thrown;
  const handler = findFailingHandler(origin);
  if (handler?.handlerId === handlerId && rollBackTransaction()) handler.expectFailure?.(error);
}

/** Returns whether it rolled back. */
function rollBackTransaction(): boolean {
  if (currentSession?.entityClass.isDurableObject || savepointCount > 0) return false;
  if (joined?.hasOtherHandler) {
    abortInstance(joined.error);
    return false;
  }
  host.rollBack();
  if (hasExceptions) forgetExceptions();
  transactionJobIndex = NO_JOB;
  thrown = undefined;
  if (constructedSession !== undefined) startSession(constructedSession.entityClass, constructedSession.name);
  constructedSession = undefined;
  return true;
}

export function beginSavepoint(session: Session): void {
  enterTransaction(session);
  host.beginSavepoint();
  savepointCount++;
}

export function endSavepoint(keepsChanges: boolean): void {
  savepointCount--;
  if (hasExceptions) endSavepointExceptions(savepointCount, keepsChanges);
  host.endSavepoint(keepsChanges);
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
      // A function that threw before its first `await` was not linked to its caller yet.
      if (transactionJobIndex === jobIndex) rollBackIfHandlerWillFail();
    }
    if (hasExceptions) removeGuardedExceptions();
    currentHandlerId = NO_HANDLER;
    jobIndex++;
  } while (host.runJob() || resumeEmptyQueueWaiter());
}
