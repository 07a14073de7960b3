// Runs the application's handlers, and decides at the end of a turn what their failures roll back.
//
// docs/guarantees.md states the rules X1 to X4.

import {
  abortingHandler,
  addTurnHandler,
  attributeWrites,
  currentSession,
  currentTurnId,
  getContext,
  type Handler,
  type Responder,
  turnHandlers,
} from "./context.ts";
import { describeError } from "./errors.ts";
import { host, loadModule } from "./host.ts";
import type { FunctionRecord, Session } from "./session.ts";
import { undoChanges } from "./undo-log.ts";

export interface TurnFailures {
  /** The description of the first failure of each handler that failed or left a rejection unhandled. */
  causes: Map<Handler, string>;
  /** The error responses. Each replaces a result that was queued for the same call. */
  responses: Map<Handler, { description: string; exceptionJson: string | undefined }>;
  /** Whether a client or another entity receives the outcome of one of `responses`. */
  hasCaller: boolean;
  /** Whether the turn's writes were rolled back, so that the instance's fields may be ahead of its database. */
  hasRolledBackWrites?: boolean;
  /** Whether a call has failed, and so has one of its writes or of the turn's. */
  hasFailedWrites?: boolean;
  /** The handlers that the turn's rollback has cancelled without a failure of their own. */
  interruptedHandlers?: Handler[];
}

/** The variants `Probable` and `Found` of the runtime's `RemainingCode`. */
export type Reachability = "probable" | "found";

/** Collecting a larger heap takes too long, so there a function in cyclic garbage makes an outcome `unknown` too. */
export const MAX_COLLECTED_HEAP_BYTES = 8 << 20;

/** The same for the search that follows the end of an instance, which is rarer. */
const MAX_SEARCHED_HEAP_BYTES = 64 << 20;
const MIN_FUNCTION_SWEEP_COUNT = 256;

export let turnFailures: TurnFailures | undefined;

/** The handler that began in the current turn. */
export let newHandler: Handler | undefined;

/** The greatest `callId` of the handlers that have begun. */
let maxBegunCallId = 0;

export function endFailureTracking(): void {
  turnFailures = newHandler = undefined;
}

function getTurnFailures(): TurnFailures {
  return (turnFailures ??= { causes: new Map(), responses: new Map(), hasCaller: false });
}

/**
 * Runs `invoke(first, second, third)` for the current context's call; separate arguments cost less than a closure
 * or an array. `respond` answers the call, by default with `null`.
 */
export function runHandler<First, Second, Third>(
  invoke: (first: First, second: Second, third: Third) => unknown,
  respond?: Responder,
  first?: First,
  second?: Second,
  third?: Third,
): void {
  const handler = beginHandler(respond);
  host.resetUnresolvedPromiseCount();
  try {
    handleResult(handler, invoke(first as First, second as Second, third as Third));
  } catch (error) {
    recordCallError(handler, error);
  }
}

/** The rest of `runHandler`, for a direct call whose method has returned or thrown `value`. */
export function continueHandler(hasThrown: boolean, value: unknown, respond: Responder): void {
  const handler = beginHandler(respond);
  try {
    if (hasThrown) throw value;
    handleResult(handler, value);
  } catch (error) {
    recordCallError(handler, error);
  }
}

function beginHandler(respond?: Responder): Handler {
  newHandler = getContext().handler;
  newHandler.respond = respond;
  if ((newHandler.callId ?? 0) > maxBegunCallId) maxBegunCallId = newHandler.callId as number;
  return newHandler;
}

function handleResult(handler: Handler, result: unknown): void {
  if (typeof (result as PromiseLike<unknown> | undefined)?.then === "function")
    host.addPromiseReactions(Promise.resolve(result), handleFulfillment, handleRejection);
  else queueResult(handler, result);
}

function handleFulfillment(result: unknown): void {
  try {
    queueResult(getContext().handler, result);
  } catch (error) {
    handleRejection(error);
  }
}

function handleRejection(error: unknown): void {
  const { handler } = getContext();
  try {
    recordCallError(handler, error);
  } catch {
    recordCallError(handler, new Error("the handler threw a value that cannot be described"));
  }
}

function queueResult(handler: Handler, result: unknown): void {
  if (handler.callId === undefined || handler.isCancelled) return;
  if (handler.respond) handler.respond(handler.callId, result);
  else host.queueJson(handler.callId, "null");
  markAnswered(handler);
}

function markAnswered(handler: Handler): void {
  if (handler.responseTurnId === undefined) handler.session.unansweredCallCount--;
  handler.responseTurnId = currentTurnId;
}

function isAbortedByOtherCall(handler: Handler): boolean {
  return abortingHandler?.callId !== undefined && abortingHandler !== handler;
}

function recordCallError(handler: Handler, error: unknown): void {
  const { callId, respond } = handler;
  // Every statement fails in a transaction that another handler has aborted, so `error` must not end a durable call (DM5).
  if (callId !== undefined && abortingHandler !== undefined && abortingHandler !== handler)
    host.reportCancelledCall(callId, isAbortedByOtherCall(handler));
  failHandler(handler, describeError(error), respond && loadModule("remote-errors").formatException(error));
  getTurnFailures().hasCaller ||= respond !== undefined;
}

function recordCause(handler: Handler, description: string): void {
  const { causes } = getTurnFailures();
  addTurnHandler(handler);
  if (!causes.has(handler)) causes.set(handler, description);
}

/** Also fails the call of `handler`, unless an earlier turn has answered it. */
function failHandler(handler: Handler, description: string, exceptionJson?: string): void {
  recordCause(handler, description);
  const { responses } = getTurnFailures();
  const canRespond =
    handler.callId !== undefined && (handler.responseTurnId ?? currentTurnId) === currentTurnId;
  if (!canRespond || responses.has(handler)) return;
  markAnswered(handler);
  responses.set(handler, { description, exceptionJson });
}

/** Records an unhandled rejection, or the exception of a timer or microtask. It fails a call only by a rollback. */
export function recordUncaughtError(handler: Handler | undefined, error: unknown): void {
  const description = describeError(error);
  host.log("error", `uncaught exception: ${description}`);
  if (handler !== undefined)
    recordCause(handler, `${description}\nThe turn was rolled back, because nothing caught this exception.`);
}

/** Fails the call of `handler` with `description`, and keeps its remaining jobs and timers from running (X3). */
export function cancelHandler(handler: Handler, description: string, isCausedByOtherCall: boolean): void {
  const { session } = handler;
  if (handler.callId !== undefined && handler.responseTurnId === undefined) recordDiscardedCode(session);
  handler.isCancelled = session.isStale = true;
  if (handler.callId !== undefined && !turnFailures?.responses.has(handler))
    host.reportCancelledCall(handler.callId, isCausedByOtherCall);
  failHandler(handler, description);
  // A `blockConcurrencyWhile` callback that cannot finish ends the instance, like one that throws.
  for (const section of session.gate?.sections ?? [])
    if (section.handler === handler)
      host.abort(getTurnFailures().causes.values().next().value ?? description);
}

/**
 * Returns a guard for a promise that rolled-back code fulfills. It cancels the unanswered calls of the session `sessionId`, up to
 * `lastCallId`, that resume from the promise (X3). A rejection would last for all later users of a lock or a cache.
 */
export function createGuard(sessionId: number, lastCallId: number): () => void {
  return host.runWithoutFunctionTracking(() => () => {
    const { handler } = getContext();
    if (handler.callId === undefined || handler.responseTurnId !== undefined) return;
    if (handler.session.id !== sessionId || handler.callId > lastCallId) return;
    const description =
      "Error: the call was cancelled, because it awaited a promise that rolled-back code had fulfilled";
    cancelHandler(handler, description, false);
  });
}

/** Follows the cancellation of the turn's handlers. */
function guardPromisesOfTurn(session: Session): void {
  if (session.unansweredCallCount === 0) return;
  const guard = createGuard(session.id, maxBegunCallId);
  // A cancelled handler's own promise may be a lock that it has released, or a cache that it has loaded.
  for (const promise of host.getFulfilledPromises(0))
    if (!host.getPromiseCreator(promise)?.handler.isCancelled) host.guardPromise(promise, guard);
}

/**
 * Guards the promises from outside the savepoint `savepointId` that were fulfilled inside it. The savepoint's `handler` knows
 * of the rollback, so its own promises, such as a lock that it has released, get no guard.
 */
export function guardPromisesOfSavepoint(handler: Handler, savepointId: number, firstIndex: number): void {
  const guard = createGuard(handler.session.id, maxBegunCallId);
  for (const promise of host.getFulfilledPromises(firstIndex)) {
    const creator = host.getPromiseCreator(promise);
    if (creator?.handler !== handler && (creator?.savepointId ?? 0) < savepointId) host.guardPromise(promise, guard);
  }
}

export function recordDiscardedCode(session: Session): void {
  if (!session.hasDiscardedCode) host.reportDiscardedCode();
  session.hasDiscardedCode = true;
}

export function hasWritten(handler: Handler): boolean {
  return handler.firstWriteIndex !== undefined;
}

/** Cancels the turn's handlers (X3). Those that have not failed by themselves get `description`. */
function cancelTurn(description: string, isCausedByOtherCall: (handler: Handler) => boolean): void {
  const { causes } = getTurnFailures();
  undoChanges(0, false);
  const hasOtherCause = abortingHandler === undefined ? isCausedByOtherCall : isAbortedByOtherCall;
  for (const handler of turnHandlers)
    cancelHandler(handler, causes.get(handler) ?? description, hasOtherCause(handler));
  const session = currentSession as Session;
  if (host.getFulfillmentCount() > 0) guardPromisesOfTurn(session);
  if (session.timers) loadModule("timers").markRolledBackTimers(0);
}

/** Follows a commit that the runtime has refused and rolled back, together with the turn's responses. */
export function cancelRefusedTurn(description: string): TurnFailures {
  turnFailures = undefined;
  cancelTurn(description, () => false);
  return getTurnFailures();
}

/** Rolls the turn back. Each of `handlers` fails with `description`, unless it has failed or been cancelled before. */
export function failTurn(handlers: Handler[], description: string): void {
  for (const handler of handlers) recordCause(handler, description);
  rollBackFailedTurn(getTurnFailures());
}

function rollBackFailedTurn(failures: TurnFailures): void {
  const { causes } = failures;
  const hasFailedCall = causes.keys().some(({ callId }) => callId !== undefined);
  const failedHandlers = new Set(causes.keys());
  host.rollBack();
  failures.hasRolledBackWrites = true;
  failures.interruptedHandlers = turnHandlers.filter(
    (handler) => handler.isCancelled || !failedHandlers.has(handler),
  );
  cancelTurn(
    "Error: the call was cancelled, because it resumed in a turn that another handler's failure rolled back",
    (handler) => hasFailedCall && !failedHandlers.has(handler),
  );
}

/** A `DurableObject` keeps its writes, except those of a step that was cancelled before its result was stored (DM2). */
export function rollBackIfCancelledStepWrote(failures: TurnFailures): void {
  attributeWrites();
  const hasStepWrites = (handler: Handler): boolean =>
    handler.isCancelled && handler.nestedSteps !== undefined && hasWritten(handler);
  if (failures.causes.keys().some(hasStepWrites)) rollBackFailedTurn(failures);
}

/** X2. In the turn that ran the constructor, the constructor's writes count as those of the event's handler. */
export function rollBackIfFailedHandlerWrote(
  failures: TurnFailures,
  hasRunConstructor: boolean,
  failedWriteCount: number,
): void {
  const hasWrites = attributeWrites() > 0;
  for (const { hasFailedWrite } of failures.responses.keys())
    if (hasFailedWrite === true || failedWriteCount > 0) failures.hasFailedWrites = true;
  if (hasWrites && !hasRunConstructor && !failures.causes.keys().some(hasWritten)) return;
  // Without writes this only ends the write transaction that a failed statement may have opened.
  if (!hasWrites) return host.rollBackFailedWrites();
  rollBackFailedTurn(failures);
}

/**
 * Whether `handler` may have left work in the instance's memory that other code will do, such as an entry in a
 * batch (X4). That is ruled out only for a call that ran in a single turn, left no promise unresolved, and created no
 * function that is still alive.
 */
export function mayHaveQueuedWork(handler: Handler, maxCollectedHeapBytes: number): boolean {
  return (
    handler !== newHandler ||
    host.getUnresolvedPromiseCount() > 0 ||
    host.hasNewFunctions(maxCollectedHeapBytes)
  );
}

/** Whether the outcome of a failed call can be `not_applied` only if the instance ends. */
export function needsInstanceEnd(failures: TurnFailures): boolean {
  return failures.hasCaller && failures.responses.keys().some((handler) => mayHaveQueuedWork(handler, 0));
}

/** Assigns the turn's live functions to each of its calls that has failed in it or can still fail, as by a refused commit. */
export function recordCreatedFunctions(): void {
  if (!host.hasNewFunctions(0)) return;
  for (const handler of turnHandlers) {
    const canFail = (handler.responseTurnId ?? currentTurnId) === currentTurnId;
    if (handler.respond === undefined || !canFail) continue;
    const functions = host.getNewFunctions();
    if (host.hasUntrackedFunctions()) handler.hasUntrackedFunctions = true;
    if (functions.length === 0 && !handler.hasUntrackedFunctions) continue;
    (handler.session.trackedHandlers ??= new Map()).set(handler.callId, handler);
    const references = (handler.createdFunctions ??= []);
    for (const created of functions) references.push(new WeakRef(created));
    if (references.length > (handler.functionSweepCount ?? MIN_FUNCTION_SWEEP_COUNT)) {
      handler.createdFunctions = references.filter((reference) => reference.deref());
      handler.functionSweepCount = MIN_FUNCTION_SWEEP_COUNT + 2 * handler.createdFunctions.length;
    }
  }
}

function listLiveFunctions({ createdFunctions }: FunctionRecord): object[] {
  return createdFunctions?.flatMap((reference) => reference.deref() ?? []) ?? [];
}

export function hasLiveFunctions(record: FunctionRecord): boolean {
  return record.hasUntrackedFunctions === true || listLiveFunctions(record).length > 0;
}

/** Removes the handlers for whose calls a reset of the instance needs no search. */
export function untrackAnsweredHandlers(session: Session, trackedHandlers: Map<number, Handler>): void {
  for (const callId of session.answeredCallIds ?? []) trackedHandlers.delete(callId);
  session.answeredCallIds = undefined;
  for (const handler of turnHandlers) {
    const { callId, responseTurnId } = handler;
    if (callId === undefined || responseTurnId === undefined || !trackedHandlers.has(callId)) continue;
    if (hasLiveFunctions(handler)) (session.answeredCallIds ??= []).push(callId);
    else trackedHandlers.delete(callId);
  }
  if (trackedHandlers.size === 0) session.trackedHandlers = undefined;
}

/** Returns the `records` with a function that may outlive the instance, as one in a module-level queue does (X4). */
export function findRecordsOutsideInstance(
  session: Session,
  records: FunctionRecord[],
  maxHeapBytes: number,
): Map<FunctionRecord, Reachability> {
  const matches = new Map<FunctionRecord, Reachability>();
  const targetRecords: FunctionRecord[] = [];
  const targets = records.flatMap((record): unknown[] => {
    const functions = listLiveFunctions(record);
    for (let index = 0; index < functions.length; index++) targetRecords.push(record);
    return functions;
  });
  if (targets.length === 0 && !records.some((record) => record.hasUntrackedFunctions)) return matches;
  targets.push(session.instance);
  const flags = host.findReachable(targets, [session, ...(session.timers ?? [])], maxHeapBytes);
  const [isInstanceReachable, isUntrackedReachable] = flags.splice(-2);
  for (const record of records)
    if (record.hasUntrackedFunctions && isUntrackedReachable) matches.set(record, "probable");
  for (const [index, record] of targetRecords.entries()) if (flags[index]) matches.set(record, "found");
  // Such a function can also do the work that other calls have left in the fields.
  if (isInstanceReachable && matches.size > 0)
    for (const record of records) if (!matches.has(record)) matches.set(record, "probable");
  return matches;
}

export function queueFailures(failures: TurnFailures, hasInstanceEnded: boolean): void {
  for (const [handler, { description, exceptionJson }] of failures.responses)
    host.queueFailure(
      handler.callId as number,
      description,
      hasInstanceEnded
        ? findRecordsOutsideInstance(handler.session, [handler], MAX_SEARCHED_HEAP_BYTES).size > 0
        : (failures.hasRolledBackWrites ?? mayHaveQueuedWork(handler, MAX_COLLECTED_HEAP_BYTES)),
      exceptionJson,
    );
}
