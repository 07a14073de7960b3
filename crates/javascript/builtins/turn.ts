// A turn: one event and all promise jobs that follow from it. It is one transaction (X1).

import {
  beginHandlerTracking,
  type Context,
  createContext,
  currentSession,
  endHandlerTracking,
  enqueueJob,
  setContext,
  trackDirectCall,
} from "./context.ts";
import {
  endFailureTracking,
  needsInstanceEnd,
  queueFailures,
  recordDiscardedCode,
  recordUncaughtError,
  rollBackIfFailedHandlerWrote,
  turnFailures,
} from "./handler.ts";
import { host } from "./host.ts";
import { isSessionOpen, type Session } from "./session.ts";
import { clearSavepoints, openSavepoints, recordResumption, resumeEmptyQueueWaiter } from "./transaction.ts";

export function beginTurn(): Session {
  if (!trackDirectCall()) beginHandlerTracking();
  return currentSession as Session;
}

/** Follows each tracked turn, also one that was aborted. */
export function clearTurn(): void {
  clearSavepoints();
  endHandlerTracking();
  endFailureTracking();
}

function runJob(context: Context): void {
  setContext(context);
  if (openSavepoints.length > 0) for (const savepoint of openSavepoints) recordResumption(savepoint, context);
  try {
    host.runJob();
  } catch (error) {
    // This throws if `error` is the consequence of a limit or an abort.
    host.getNextAsyncContext();
    recordUncaughtError(context.handler, error);
  }
}

function discardJob(): void {
  host.discardJob(new Error("the code that would have settled this promise was cancelled"));
}

/** Sets the next job aside for a turn of the session that it belongs to. */
function postponeJob(context: Context): void {
  const { session } = context.handler;
  if (!isSessionOpen(session)) return discardJob();
  if (session.postponedJobs === undefined) host.requestTurn(session.id);
  (session.postponedJobs ??= []).push([context, host.takeJob()]);
}

function enqueuePostponedJobs(session: Session): void {
  for (const [context, job] of session.postponedJobs ?? []) enqueueJob(context, job);
  session.postponedJobs = undefined;
}

function runJobs(session: Session): void {
  if (session.postponedJobs !== undefined) enqueuePostponedJobs(session);
  do {
    for (let context; (context = host.getNextAsyncContext()) !== null;) {
      // A job has no context if top-level code or the garbage collector caused it.
      if (context === undefined) runJob(createContext(session));
      else if (context.handler.session !== session) postponeJob(context);
      else if (!context.handler.isCancelled) runJob(context);
      else {
        recordDiscardedCode(session);
        discardJob();
      }
    }
  } while (resumeEmptyQueueWaiter());
}

/** Ends the instance, and returns true, if only cancelled handlers have work left. */
function endInstanceIfIdle(session: Session): boolean {
  const { operations } = session;
  if (
    session.unansweredCallCount > 0 ||
    operations?.values().some(({ context }) => !context.handler.isCancelled)
  )
    return false;
  if (operations?.size) recordDiscardedCode(session);
  host.endInstance();
  return true;
}

/** Runs the turn's jobs and applies X2 to X4. Returns whether the instance is idle. */
export function finishTurn(session: Session, hasRunConstructor: boolean): boolean {
  runJobs(session);
  if (openSavepoints.length > 0)
    throw new Error("the callback of storage.transaction() may await only storage operations");
  if (host.hasUnhandledRejections())
    for (const [reason, context] of host.takeUnhandledRejections())
      recordUncaughtError(context?.handler, reason);
  if (turnFailures !== undefined) {
    const isEntity = !session.entityClass.isDurableObject;
    if (isEntity) rollBackIfFailedHandlerWrote(turnFailures, hasRunConstructor);
    const shouldEnd = session.isStale ?? (isEntity && needsInstanceEnd(turnFailures));
    queueFailures(turnFailures, shouldEnd && endInstanceIfIdle(session));
  } else if (session.isStale) endInstanceIfIdle(session);
  clearTurn();

  if (session.unansweredCallCount > 0 || session.gate !== undefined) return false;
  // No handler is left that could return these.
  session.webSockets?.unboundSockets.clear();
  return !session.operations?.size;
}
