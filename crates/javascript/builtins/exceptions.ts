// The exceptions that interrupted code after it had written in the open transaction. The transaction cannot commit
// until each of them is caught.

import { isGuarded } from "./propagation.ts";

export interface Exception {
  error: unknown;
  handlerId: number;
  /** The promise or async generator that the exception ends first, if that is known. */
  source: object | undefined;
  /** Whether no code went on in the exception's job. */
  endedJob: boolean;
  savepointCount: number;
}

const exceptions: Exception[] = [];
const caughtErrors = new Set<unknown>();
const discardedErrors = new Set<unknown>();

/** The exceptions from this index on belong to the current job. */
let jobStartIndex = 0;

export let hasExceptions = false;

export function addException(exception: Exception): void {
  exceptions.push(exception);
  caughtErrors.delete(exception.error);
  discardedErrors.delete(exception.error);
  hasExceptions = true;
}

export function setCaught(error: unknown, isCaught: boolean): void {
  if (!isCaught) caughtErrors.delete(error);
  else if (hasExceptions) caughtErrors.add(error);
}

/** Records that `error` has ended without a `catch`: it failed a handler, is unhandled or has lost a race. */
export function setDiscarded(error: unknown): void {
  if (hasExceptions) discardedErrors.add(error);
}

export function isDiscarded(error: unknown): boolean {
  return discardedErrors.has(error);
}

export function findUncaughtException(): Exception | undefined {
  return exceptions.findLast(({ error }) => !caughtErrors.has(error));
}

/** Returns the uncaught exceptions for which no `catch` waits either. */
export function listUnguardedExceptions(): Exception[] {
  return exceptions.filter(({ error, source }) => !caughtErrors.has(error) && !isGuarded(source));
}

/** Follows a job, by when its promises are linked, and forgets its exceptions for which a `catch` waits. */
export function removeGuardedExceptions(): void {
  for (const exception of exceptions.splice(jobStartIndex))
    if (!isGuarded(exception.source)) exceptions.push(exception);
  jobStartIndex = exceptions.length;
}

/** Follows the end of a savepoint, which leaves `savepointCount` open. */
export function endSavepointExceptions(savepointCount: number, keepsChanges: boolean): void {
  const startIndex = exceptions.findLastIndex((exception) => exception.savepointCount <= savepointCount) + 1;
  if (keepsChanges) {
    for (const exception of exceptions.slice(startIndex)) exception.savepointCount = savepointCount;
  } else {
    exceptions.length = startIndex;
    jobStartIndex = Math.min(jobStartIndex, startIndex);
  }
}

export function clearExceptions(): void {
  exceptions.length = jobStartIndex = 0;
  caughtErrors.clear();
  discardedErrors.clear();
  hasExceptions = false;
}
