// Access to the turn's transaction, and the savepoints within it.

import {
  addTurnHandler,
  attributeWrites,
  type Context,
  currentSession,
  getContext,
  type Handler,
  setContext,
} from "./context.ts";
import { cancelHandler, failTurn, guardPromisesOfSavepoint, turnFailures } from "./handler.ts";
import { host, loadModule } from "./host.ts";
import type { Session } from "./session.ts";
import { undoChanges, undoLog } from "./undo-log.ts";

interface Savepoint {
  /** Greater than the `savepointId` of every context that existed when the savepoint began. */
  id: number;
  outerContext: Context;
  firstWriteIndex: number;
  firstJobIndex: number;
  firstUndoIndex: number;
  firstFulfillmentIndex: number;
  /** The handlers with code that began outside the savepoint and resumed inside it. */
  resumedHandlers: Set<Handler> | undefined;
}

/** The innermost savepoint is last. */
export const openSavepoints: Savepoint[] = [];

const emptyQueueWaiters: { savepointId: number; resume: () => void }[] = [];
let lastSavepointId = 0;

/** Precedes each read, write and outgoing message. */
export function enterTransaction(session: Session): void {
  if (session !== currentSession) host.rejectOtherInstance();
}

/** Forgets what a turn that was aborted has left open. */
export function clearSavepoints(): void {
  if (openSavepoints.length + emptyQueueWaiters.length > 0)
    openSavepoints.length = emptyQueueWaiters.length = 0;
}

export function beginSavepoint(session: Session): Savepoint {
  enterTransaction(session);
  const savepoint = {
    id: ++lastSavepointId,
    outerContext: getContext(),
    firstWriteIndex: attributeWrites(),
    firstJobIndex: host.getEnqueuedJobCount(),
    firstUndoIndex: undoLog.length,
    firstFulfillmentIndex: host.getFulfillmentCount(),
    resumedHandlers: undefined,
  };
  host.beginSavepoint();
  openSavepoints.push(savepoint);
  setContext({ ...savepoint.outerContext, savepointId: savepoint.id });
  return savepoint;
}

export function endSavepoint(savepoint: Savepoint, keepsChanges: boolean): void {
  if (openSavepoints.pop() !== savepoint)
    host.abort("Error: a transaction ended while a nested storage.transaction() was still open");
  setContext(savepoint.outerContext);
  if (keepsChanges) return host.releaseSavepoint();
  const { isDurableObject } = savepoint.outerContext.handler.session.entityClass;
  // On workerd a rollback does not withdraw requests and messages.
  host.rollBackSavepoint(isDurableObject);
  undoChanges(savepoint.firstUndoIndex, isDurableObject);
  cancelResumedHandlers(savepoint);
}

/** X3. Code that was woken inside `savepoint` counts as resumed, since it may report writes that are now undone. */
function cancelResumedHandlers(savepoint: Savepoint): void {
  const { session, callId } = savepoint.outerContext.handler;
  for (const context of host.getLastAsyncContexts(host.getEnqueuedJobCount() - savepoint.firstJobIndex))
    if (context?.handler.session === session) recordResumption(savepoint, context);
  for (const handler of savepoint.resumedHandlers ?? []) {
    addTurnHandler(handler);
    if (callId !== undefined && handler.callId !== undefined && !handler.isCancelled)
      host.reportCancellationCause(handler.callId, callId);
    if ((handler.firstWriteIndex ?? 0) >= savepoint.firstWriteIndex) handler.firstWriteIndex = undefined;
    cancelHandler(
      handler,
      "Error: the call was cancelled, because a transaction that was then rolled back had resumed it",
      callId !== undefined && callId !== handler.callId,
    );
  }
  if (host.getFulfillmentCount() > savepoint.firstFulfillmentIndex)
    guardPromisesOfSavepoint(savepoint.outerContext.handler, savepoint.id, savepoint.firstFulfillmentIndex);
  if (session.timers) loadModule("timers").markRolledBackTimers(savepoint.id);
}

/** Records that a job of `context` runs inside `savepoint`. */
export function recordResumption(savepoint: Savepoint, context: Context): void {
  if (context.savepointId < savepoint.id) (savepoint.resumedHandlers ??= new Set()).add(context.handler);
}

/** Resolves when no other job can run, so that a savepoint that spans jobs includes only the jobs that it causes. */
export function waitForEmptyJobQueue(): Promise<void> {
  return new Promise((resume) => emptyQueueWaiters.push({ savepointId: getContext().savepointId, resume }));
}

/**
 * Resumes the first waiter that belongs to the innermost open savepoint, and returns whether there was a waiter.
 * Without such a waiter, that savepoint's callback may await a transaction from outside it, which is then nested in
 * it. X3 cancels the handler of that transaction if the savepoint is rolled back.
 */
export function resumeEmptyQueueWaiter(): boolean {
  if (emptyQueueWaiters.length === 0) return false;
  const innermostId = openSavepoints.at(-1)?.id ?? 0;
  const index = emptyQueueWaiters.findIndex((waiter) => waiter.savepointId >= innermostId);
  emptyQueueWaiters.splice(Math.max(index, 0), 1)[0]?.resume();
  return true;
}

/** Rolls back a turn whose jobs have ended while a savepoint is open. */
export function rejectOpenSavepoint(): void {
  const message = "the callback of storage.transaction() may await only storage operations";
  // The exception ends a `DurableObject`, whose fields may cache the writes that precede the savepoint.
  if (currentSession?.entityClass.isDurableObject && openSavepoints[0].firstWriteIndex > 0) {
    // The callback of a cancelled handler does not finish either, although it awaits only storage.
    const { handler } = openSavepoints[openSavepoints.length - 1].outerContext;
    const cause = handler.isCancelled ? turnFailures?.causes.get(handler) : undefined;
    throw new Error(cause?.replace(/^Error: /, "") ?? message);
  }
  failTurn(
    openSavepoints.map(({ outerContext }) => outerContext.handler),
    `Error: ${message}`,
  );
}
