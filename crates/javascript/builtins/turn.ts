// A turn: one event and all promise jobs that follow from it. It is one transaction (X1).

import {
  attributeWrites,
  beginHandlerTracking,
  type Context,
  createContext,
  currentSession,
  currentTurnId,
  endHandlerTracking,
  enqueueJob,
  type Handler,
  setContext,
  trackDirectCall,
  turnHandlers,
} from "./context.ts";
import {
  attributeTurnDelta,
  clearFailedWrites,
  computeTurnDelta,
  failedWriteCount,
  hasClearedTimers,
  hasNoRemainingChange,
  isTurnReversible,
  removeResolveFunction,
  restartClearedTimers,
  restoreFields,
} from "./fields.ts";
import { deferBlockedOperations, isContextBlocked } from "./gate.ts";
import {
  cancelRefusedTurn,
  endFailureTracking,
  findRecordsOutsideInstance,
  hasLiveFunctions,
  hasWritten,
  MAX_COLLECTED_HEAP_BYTES,
  needsInstanceEnd,
  newHandler,
  queueFailures,
  type Reachability,
  recordCreatedFunctions,
  recordDiscardedCode,
  recordUncaughtError,
  rollBackIfCancelledStepWrote,
  rollBackIfFailedHandlerWrote,
  type TurnFailures,
  turnFailures,
  untrackAnsweredHandlers,
} from "./handler.ts";
import { host } from "./host.ts";
import { recordReadOnlyJob, refusedWakers, resetIfWriterWasRefused } from "./read-only.ts";
import {
  discardOperations,
  type FunctionRecord,
  isSessionOpen,
  removeFinishedBackgroundWork,
  type Session,
} from "./session.ts";
import {
  clearSavepoints,
  openSavepoints,
  recordResumption,
  rejectOpenSavepoint,
  resumeEmptyQueueWaiter,
} from "./transaction.ts";
import { undoLog } from "./undo-log.ts";

export function beginTurn(): Session {
  if (!trackDirectCall()) beginHandlerTracking();
  return currentSession as Session;
}

/** Follows each tracked turn, also one that was aborted. */
export function clearTurn(): void {
  clearSavepoints();
  undoLog.length = 0;
  if (refusedWakers.length > 0) refusedWakers.length = 0;
  clearFailedWrites();
  endHandlerTracking();
  endFailureTracking();
}

function runJob(context: Context): void {
  setContext(context);
  if (openSavepoints.length > 0) for (const savepoint of openSavepoints) recordResumption(savepoint, context);
  const firstJobIndex = context.handler.readOnlyCallId === undefined ? undefined : host.getEnqueuedJobCount();
  try {
    host.runJob();
  } catch (error) {
    // This throws if `error` is the consequence of a limit or an abort.
    host.getNextAsyncContext();
    recordUncaughtError(context.handler, error);
  }
  if (firstJobIndex !== undefined) recordReadOnlyJob(context.handler, firstJobIndex);
}

function discardJob(): void {
  host.discardJob(new Error("the code that would have settled this promise was cancelled"));
}

/** Sets the next job aside for a turn of the session that it belongs to. */
function postponeJob(context: Context): void {
  const { session } = context.handler;
  if (!isSessionOpen(session)) return discardJob();
  if (session.postponedJobs === undefined || session.gate !== undefined) host.requestTurn(session.id);
  (session.postponedJobs ??= []).push([context, host.takeJob()]);
}

/** Keeps the jobs that `blockConcurrencyWhile` defers, and returns whether there were others. */
function enqueuePostponedJobs(session: Session): boolean {
  const { postponedJobs } = session;
  if (postponedJobs === undefined) return false;
  const blockedJobs = postponedJobs.filter(([context]) => isContextBlocked(context));
  for (const [context, job] of postponedJobs) if (!isContextBlocked(context)) enqueueJob(context, job);
  session.postponedJobs = blockedJobs.length > 0 ? blockedJobs : undefined;
  return blockedJobs.length < postponedJobs.length;
}

function runJobs(session: Session): void {
  enqueuePostponedJobs(session);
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
  } while (resumeEmptyQueueWaiter() || (openSavepoints.length === 0 && enqueuePostponedJobs(session)));
}

/** Discards the jobs of `session` that an aborted turn has left in the queue, and keeps those of other sessions. */
function discardAbortedJobs(session: Session): void {
  const otherJobs: [Context | undefined, () => void][] = [];
  for (let context; (context = host.getNextAsyncContext()) !== null;)
    if (context?.handler.session === session) discardJob();
    else otherJobs.push([context, host.takeJob()]);
  for (const [context, job] of otherJobs) enqueueJob(context as Context, job);
}

/** Follows an aborted turn, before any other. Returns whether it has left a function alive. */
export function recordAbortedFunctions(): boolean {
  const createdFunctions = host.getNewFunctions().map((created) => new WeakRef(created));
  const hasUntrackedFunctions = host.hasUntrackedFunctions();
  if (createdFunctions.length === 0 && !hasUntrackedFunctions) return false;
  (currentSession as Session).abortedTurn = { createdFunctions, hasUntrackedFunctions };
  return true;
}

/** Precedes a reset of the current session, which fails the calls with `callIds`. Returns a result for each. */
export function findCodeOutsideInstance(
  callIds: number[],
  maxHeapBytes: number,
): (Reachability | undefined)[] {
  const session = currentSession as Session;
  const records = callIds.map((callId): FunctionRecord => session.trackedHandlers?.get(callId) ?? {});
  const abortedTurn = session.abortedTurn ?? {};
  if (session.trackedHandlers !== undefined || session.abortedTurn !== undefined) discardAbortedJobs(session);
  const matches = findRecordsOutsideInstance(session, [...records, abortedTurn], maxHeapBytes);
  return records.map((record) => matches.get(record) ?? matches.get(abortedTurn));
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

/** Whether a handler that has not run in this turn has an unanswered call. */
function hasCallOutsideTurn({ unansweredCallCount }: Session): boolean {
  if (unansweredCallCount === 0) return false;
  let turnCallCount = 0;
  for (const { callId, responseTurnId } of turnHandlers)
    if (callId !== undefined && responseTurnId === undefined) turnCallCount++;
  return unansweredCallCount > turnCallCount;
}

/** Whether a handler that has not run in this turn has an unanswered call or an operation. */
function hasWorkOutsideTurn(session: Session, includesIntervals = true): boolean {
  if (hasCallOutsideTurn(session)) return true;
  const { operations } = session;
  if (operations !== undefined)
    for (const { context, intervalMs } of operations.values()) {
      if (intervalMs !== undefined && !includesIntervals) continue;
      if (context.handler.turnId !== currentTurnId && !context.handler.isCancelled) return true;
    }
  return false;
}

/** Whether the turn may have started code of `handler` that has yet to run, and that relies on the turn's changes. */
function mayContinue(handler: Handler): boolean {
  if (handler.isCancelled) return false;
  for (const { context } of handler.session.operations?.values() ?? [])
    if (context.handler === handler) return true;
  return host.getUnresolvedPromiseCount() > 0 || host.hasNewFunctions(MAX_COLLECTED_HEAP_BYTES);
}

/** The earlier fields must not describe background work or a WebSocket that has ended since. */
function canRestoreFields({ responses }: TurnFailures): boolean {
  for (const handler of turnHandlers)
    if (!responses.has(handler) || handler.isSocketClose || mayContinue(handler)) return false;
  return true;
}

/**
 * Follows a rollback. Returns false if later events need a new instance, as when the fields may keep a change of the
 * turn or of the failed `handlers`.
 */
function revertFields(
  session: Session,
  failures: TurnFailures,
  handlers: Handler[],
  turnDelta: number,
  isTransient = false,
): boolean {
  if (
    hasNoRemainingChange(handlers, turnDelta) ||
    (handlers.length > 1 && removeResolveFunction(session, handlers))
  ) {
    if (hasClearedTimers(session) && isTurnReversible(session, turnDelta) && canRestoreFields(failures))
      restartClearedTimers(session);
    return true;
  }
  if (!isTransient && !hasWorkOutsideTurn(session) && !hasClearedTimers(session)) return false;
  if (!isTurnReversible(session, turnDelta) || !canRestoreFields(failures) || !restoreFields(session))
    return false;
  for (const handler of turnHandlers) handler.isCancelled = true;
  if (isTransient) return true;
  // The earlier fields may have caused the failure, so a reset is preferred if it stops nothing but intervals.
  if (!hasWorkOutsideTurn(session, false) && !session.webSockets?.hasSocketWithListeners()) return false;
  const writers = turnHandlers.filter((handler) => handler.hasFailedWrite === true || hasWritten(handler));
  host.reportRestoredFields(writers.map(({ callId }) => callId as number));
  return true;
}

/** Background work that fails by itself has run its `finally` blocks, and its earlier changes are not a failed call's. */
function listFailedHandlers({ responses, interruptedHandlers = [] }: TurnFailures): Handler[] {
  return [...new Set([...responses.keys(), ...interruptedHandlers])];
}

function recordSharedState(): void {
  for (const handler of turnHandlers) handler.mayHaveSharedState = true;
}

/** Commits before the turn ends, so that a refusal cancels only the turn's handlers. */
function commitTurn(session: Session, turnDelta: number): void {
  const hasWrites = attributeWrites() > 0;
  const refusal = host.commitTurn();
  if (refusal === undefined) return;
  // The `finally` blocks of an unanswered call, and of the work that an earlier call has left, will not run.
  const failedHandlers = turnHandlers.filter(
    ({ responseTurnId }) => hasWrites || responseTurnId !== currentTurnId,
  );
  const failures = cancelRefusedTurn(refusal);
  const isTransient = host.isRefusalTransient();
  // As on workerd, a `DurableObject` does not outlive the refusal of writes that its fields may reflect.
  const isFatal = !isTransient && hasWrites && session.entityClass.isDurableObject;
  const hasStaleFields = isFatal
    ? turnDelta !== 0
    : (isTransient || failedHandlers.length > 0) &&
      !revertFields(session, failures, isTransient ? turnHandlers : failedHandlers, turnDelta, isTransient);
  if (hasStaleFields || turnHandlers.length > 1) recordSharedState();
  // A promise or function of a call that outlives its operations may be work for another handler (X4).
  for (const handler of turnHandlers)
    if (handler === newHandler || (failures.responses.has(handler) && !handler.mayHaveSharedState))
      discardOperations(handler);
  for (let context; (context = host.getNextAsyncContext()) !== null;) {
    if (context === undefined || context.handler.isCancelled) discardJob();
    else postponeJob(context);
  }
  // Nothing retries a timer or an answered call, and a call that has shared state may hold a lock or have changed a field.
  const needsReset = isTransient
    ? turnHandlers.some((handler) => handler.mayHaveSharedState === true || !failures.responses.has(handler))
    : isFatal && turnHandlers.some((handler) => handler.mayHaveSharedState);
  if (needsReset) host.resetAfterRefusal();
  else if (hasStaleFields) host.reportStaleFields();
  for (const handler of failures.responses.keys())
    if (isTransient && !needsReset && !hasLiveFunctions(handler))
      host.reportDiscardedCall(handler.callId as number);
  queueFailures(failures, false);
}

/** Runs the turn's jobs and applies X2 to X4. Returns whether the instance is idle. */
export function finishTurn(session: Session, hasRunConstructor: boolean): boolean {
  runJobs(session);
  if (refusedWakers.length > 0) resetIfWriterWasRefused();
  if (session.isHandlerWaiting) host.endConstructor();
  if (openSavepoints.length > 0) rejectOpenSavepoint();
  if (host.hasUnhandledRejections())
    for (const [reason, context] of host.takeUnhandledRejections())
      recordUncaughtError(context?.handler, reason);
  const needsDelta =
    turnFailures !== undefined || session.unansweredCallCount > 0 || session.operations?.size;
  let turnDelta = needsDelta ? computeTurnDelta(session) : NaN;
  if (turnFailures !== undefined) {
    const isEntity = !session.entityClass.isDurableObject;
    if (isEntity) rollBackIfFailedHandlerWrote(turnFailures, hasRunConstructor, failedWriteCount);
    else rollBackIfCancelledStepWrote(turnFailures);
    recordCreatedFunctions();
    if (turnFailures.hasRolledBackWrites || turnFailures.hasFailedWrites) {
      // Another handler's change, which commits with its write, may have offset that of the failed call.
      if (!turnFailures.hasRolledBackWrites && host.hasStorageWrites() && failedWriteCount > 0)
        turnDelta = NaN;
      if (revertFields(session, turnFailures, listFailedHandlers(turnFailures), turnDelta))
        turnDelta = computeTurnDelta(session);
      else {
        host.reportStaleFields();
        turnFailures.hasRolledBackWrites = session.isStale = true;
      }
    }
    const shouldEnd =
      session.isStale ??
      (isEntity && (turnFailures.hasFailedWrites === true || needsInstanceEnd(turnFailures)));
    queueFailures(turnFailures, shouldEnd && endInstanceIfIdle(session));
  } else {
    recordCreatedFunctions();
    if (session.isStale) endInstanceIfIdle(session);
  }
  // Otherwise the commit follows the release of the isolate, and a refusal drops the instance.
  if (hasWorkOutsideTurn(session)) commitTurn(session, turnDelta);
  if (turnDelta !== 0 || turnHandlers.length > 1) recordSharedState();
  attributeTurnDelta(session, turnDelta);
  if (session.trackedHandlers !== undefined) untrackAnsweredHandlers(session, session.trackedHandlers);
  if (session.backgroundWork !== undefined) removeFinishedBackgroundWork(session);
  clearTurn();

  if (session.gate !== undefined) deferBlockedOperations(session, session.gate);
  if (session.unansweredCallCount > 0 || session.gate !== undefined) return false;
  // No handler is left that could return these.
  session.webSockets?.unboundSockets.clear();
  return !session.operations?.size;
}
