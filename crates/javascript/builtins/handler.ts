// Runs application handlers, and turns their results and exceptions into responses and rollbacks.

import { describeError } from "./errors.ts";
import { host } from "./host.ts";
import { nativeThen } from "./promises.ts";
import { linkWaiter } from "./propagation.ts";
import { currentSession } from "./session.ts";
import {
  beginHandler,
  endTransaction,
  getCurrentJob,
  handlerPromises,
  keepTransaction,
  recordRejection,
  rollBackCurrentJob,
  rollBackJobThatEnded,
  rollBackJobThatThrew,
} from "./transaction.ts";

/** Queues the response for a handler's result. */
export type Responder = (callId: number, result: unknown) => void;

const unhandledRejections = new Map<Promise<unknown>, { reason: unknown; handlerId: number }>();

function reportFailure(callId: number | undefined, ...errors: unknown[]): void {
  const description = errors.map(describeError).join("\nafter the rollback for ");
  if (callId === undefined) host.log("error", `uncaught exception: ${description}`);
  else host.queueFailure(callId, description);
}

/**
 * Runs `handler(first, second, third)`; separate arguments cost less than a closure or an array. If there is a
 * `callId`, `respond` answers it, by default with `null`.
 */
export function runHandler<First, Second, Third>(
  callId: number | undefined,
  handler: (first: First, second: Second, third: Third) => unknown,
  respond?: Responder,
  first?: First,
  second?: Second,
  third?: Third,
): void {
  const handlerId = beginHandler();
  try {
    const result = handler(first as First, second as Second, third as Third);
    if (typeof (result as PromiseLike<unknown> | undefined)?.then === "function") {
      awaitResult(callId, handlerId, Promise.resolve(result), respond);
    } else if (callId !== undefined) {
      if (respond) respond(callId, result);
      else host.queueJson(callId, "null");
      keepTransaction();
    }
  } catch (error) {
    rollBackCurrentJob();
    reportFailure(callId, error);
  }
}

function awaitResult(
  callId: number | undefined,
  handlerId: number,
  promise: Promise<unknown>,
  respond?: Responder,
): void {
  if (host.isRejected(promise)) rollBackCurrentJob();
  handlerPromises.set(handlerId, promise);
  const session = currentSession;
  // The rollback may cause a second exception in a `finally` block, which must not hide the first.
  let expected: { error: unknown } | undefined;
  const expectFailure = (error: unknown): void => {
    expected ??= { error };
    // An instance that ended with the rollback has no operations left through which the error could arrive.
    if (session !== currentSession && handlerPromises.delete(handlerId)) reportFailure(callId, error);
  };
  void linkWaiter({ handlerId, promise: undefined, latestLink: undefined, expectFailure }, promise);
  void nativeThen.call(
    promise,
    (result) => {
      handlerPromises.delete(handlerId);
      runHandler(callId, () => result, respond);
    },
    (error: unknown) => {
      rollBackJobThatThrew(error, handlerId);
      if (!handlerPromises.delete(handlerId)) return;
      if (expected === undefined || Object.is(expected.error, error)) reportFailure(callId, error);
      else reportFailure(callId, error, expected.error);
    },
  );
}

export function trackRejection(promise: Promise<unknown>, reason: unknown, isHandled: boolean): void {
  if (isHandled) return void unhandledRejections.delete(promise);
  unhandledRejections.set(promise, { reason, handlerId: getCurrentJob().handlerId });
  recordRejection(reason, promise);
}

function reportUnhandledRejections(): void {
  for (const { reason, handlerId } of unhandledRejections.values()) {
    rollBackJobThatEnded(reason, handlerId);
    reportFailure(undefined, reason);
  }
  unhandledRejections.clear();
}

/** Precedes the commit and the queued responses, which follow each turn. */
export function finishHandlers(): void {
  if (unhandledRejections.size > 0) reportUnhandledRejections();
  endTransaction();
}
