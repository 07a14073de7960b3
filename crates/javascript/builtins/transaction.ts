// Transaction boundaries within one turn.
//
// A turn runs an event's handler and then promise jobs, which may belong to several calls. In an `Entity` each
// job is one transaction. It stays open until a later job needs its own, so that an exception that is still on
// its way up a chain of async functions can roll it back. A failing call never rolls back any other job.

import { host } from "./host.ts";
import { currentSession, type Session } from "./session.ts";

const NO_JOB = -1;

let jobIndex = 0;
let transactionJobIndex = NO_JOB;
let savepointCount = 0;

/** Counts transactions that ended with a commit. */
export let commitCount = 0;

const creationJobIndexes = new WeakMap<object, number>();

/** An error that the open transaction's job created and threw out of an async function. */
let thrownError: unknown;

/** The number of rejected `handlerPromises` just before an async function threw in the current job. */
let rejectedCountBeforeThrow: number | undefined;

/** The results of the async handlers that have not been answered yet. */
export const handlerPromises = new Set<Promise<unknown>>();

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
  thrownError = undefined;
}

/** Precedes a response and the end of a turn, both of which commit. */
export function endTransaction(): void {
  if (savepointCount > 0)
    throw new Error("the callback of storage.transaction() may await only storage operations");
  transactionJobIndex = NO_JOB;
  thrownError = undefined;
  commitCount++;
}

/** Rolls back the open transaction of an `Entity`, if the current job opened it. */
export function rollBackCurrentJob(): void {
  if (transactionJobIndex === jobIndex) rollBackTransaction();
}

/** Rolls back the open transaction of an `Entity`, if `error` ended its job. */
export function rollBackJobThatThrew(error: unknown): void {
  if (thrownError !== undefined && error === thrownError) rollBackTransaction();
}

/** Exempts the open transaction from `rollBackJobThatThrew`, because a successful response may depend on it. */
export function keepTransaction(): void {
  thrownError = undefined;
}

/** The value of `commitCount` at the latest rollback. */
export let commitCountAtRollback = -1;

function rollBackTransaction(): void {
  if (currentSession?.entityClass.isDurableObject || savepointCount > 0) return;
  host.rollBack();
  transactionJobIndex = NO_JOB;
  thrownError = undefined;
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

export function recordErrorCreation(error: object): void {
  if (transactionJobIndex === jobIndex) creationJobIndexes.set(error, jobIndex);
}

function countRejectedHandlers(): number {
  return [...handlerPromises].filter((promise) => host.isRejected(promise)).length;
}

/** The bundler makes every async function call this when an exception leaves its body. */
export function recordAsyncThrow(error: unknown): unknown {
  if (transactionJobIndex === jobIndex) {
    // An older error may be shared by several calls, so it does not identify the one that ran this job.
    if (creationJobIndexes.get(error as object) === jobIndex) thrownError = error;
    rejectedCountBeforeThrow = countRejectedHandlers();
  }
  return error;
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
    if (rejectedCountBeforeThrow !== undefined) {
      if (countRejectedHandlers() > rejectedCountBeforeThrow) rollBackCurrentJob();
      rejectedCountBeforeThrow = undefined;
    }
    jobIndex++;
  } while (host.runJob() || resumeEmptyQueueWaiter());
}
