// Decides what the failures of a turn roll back (X2), and which instances end with them (X3, X4).
//
// docs/transactions.md states the rules.

import { getCallAuthor } from "./authors.ts";
import { endCallInstances, takeSpareInstance } from "./call-instances.ts";
import { attributeWrites, currentTurnId, type Handler, turnHandlers } from "./context.ts";
import { cancelCall, failCausingCalls, newHandler, queueFailure, type TurnFailures } from "./handler.ts";
import { host } from "./host.ts";
import { isSessionIdle, removeFinishedBackgroundWork, type Session } from "./session.ts";
import { undoChanges } from "./undo-log.ts";

/**
 * Whether a failed call may have left a job in a module-level limiter, behind another entity's work or that of another
 * instance of `session`. The job would outlive the call's instance.
 */
function mayHaveQueuedJob(session: Session, handler: Handler): boolean {
  // A message's run begins with its method.
  const isFirstTurn =
    handler === newHandler ||
    (handler.entryTurnId === currentTurnId && host.isRetriableMessage(handler.callId as number));
  if (isFirstTurn && host.getPendingPromiseCount() === 0) return false;
  if (host.hasBusyNeighbors()) return true;
  if (!session.entityClass.hasInstancePerCall) return false;
  if (session.unansweredCallCount > 0) return true;
  for (const { context } of session.operations?.values() ?? []) if (context.handler !== handler) return true;
  return false;
}

/** A handler may have changed a shared field for a write that has then thrown. */
function hasFailedAfterFailedWrite(handler: Handler, { responses }: TurnFailures): boolean {
  const { failedWriteTurnId } = handler;
  return failedWriteTurnId === currentTurnId || (failedWriteTurnId !== undefined && responses.has(handler));
}

/** In the turn that ran the constructor, the constructor's writes count as those of the event's handler. */
function needsRollback(session: Session, failures: TurnFailures, hasRunConstructor: boolean): boolean {
  const { isDurableObject, hasInstancePerCall } = session.entityClass;
  if (failures.mustRollBack) return true;
  if (isDurableObject) return false;
  if (attributeWrites() > 0 && hasRunConstructor) return true;
  for (const cause of failures.causes.keys()) {
    if (cause.readOnlyCallId !== undefined) continue;
    if (cause.firstWriteIndex !== undefined) return true;
    if (cause.callId !== undefined && host.hasForeignWrite(getCallAuthor(cause.callId), !hasInstancePerCall))
      return true;
    if (!hasInstancePerCall && hasFailedAfterFailedWrite(cause, failures)) return true;
  }
  // Only the end of its instance makes sure that memory holds no work of a message, which its retry would repeat.
  // The message stops instead if that would end other work halfway.
  for (const { callId } of failures.responses.keys())
    if (host.isRetriableMessage(callId as number))
      return hasInstancePerCall || !host.hasOtherStartedWork(callId as number);
  return false;
}

/** Follows an implicit rollback, which no instance that has run in the turn outlives. */
export function endRolledBackTurn(session: Session, failures: TurnFailures, isRefused: boolean): void {
  undoChanges(0, false);
  failCausingCalls(failures);
  for (const handler of turnHandlers) if (!failures.responses.has(handler)) cancelCall(handler);
  for (const handler of failures.responses.keys())
    queueFailure(handler, failures, isRefused || !mayHaveQueuedJob(session, handler));
  takeSpareInstance(session, newHandler);
  if (!session.entityClass.hasInstancePerCall) return host.resetAfterRollback();
  endCallInstances(session, turnHandlers);
  host.keepInstance();
}

/** Ends each failed call's own instance, unless that has other work. A limiter would never get a discarded job's slot back. */
function endIdleCallInstances(session: Session, failures: TurnFailures): void {
  const idleHandlers = new Set(
    failures.responses.keys().filter((handler) => !mayHaveQueuedJob(session, handler)),
  );
  for (const { context } of session.operations?.values() ?? []) idleHandlers.delete(context.handler);
  const { runningSections = [], waitingSections = [] } = session.gate ?? {};
  for (const { handler } of [...runningSections, ...waitingSections]) idleHandlers.delete(handler);
  takeSpareInstance(session, newHandler);
  endCallInstances(session, idleHandlers);
  for (const handler of failures.responses.keys()) queueFailure(handler, failures, idleHandlers.has(handler));
}

/** Follows failures that roll nothing back. An `Entity` instance without other work ends, for the outcome `not_applied`. */
function endFailedTurn(session: Session, failures: TurnFailures): void {
  const { entityClass } = session;
  // This ends the write transaction that a failed statement has opened, unless it may hold a running call's step.
  if (
    !entityClass.isDurableObject &&
    attributeWrites() === 0 &&
    turnHandlers.every((handler) => !handler.nestedSteps || failures.responses.has(handler))
  )
    host.rollBackFailedWrites();
  if (failures.responses.size === 0) return;
  if (entityClass.hasInstancePerCall) return endIdleCallInstances(session, failures);
  removeFinishedBackgroundWork(session);
  const endsInstance = isSessionIdle(session) && !entityClass.isDurableObject;
  if (endsInstance) host.endInstance();
  for (const handler of failures.responses.keys())
    queueFailure(handler, failures, endsInstance && !mayHaveQueuedJob(session, handler));
}

/** Queues the error responses, and returns whether the turn is rolled back. */
export function applyFailures(session: Session, failures: TurnFailures, hasRunConstructor: boolean): boolean {
  if (!needsRollback(session, failures, hasRunConstructor)) {
    endFailedTurn(session, failures);
    return false;
  }
  host.rollBack();
  endRolledBackTurn(session, failures, false);
  return true;
}
