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
  rollBackCurrentJob,
  rollBackJobThatEnded,
  rollBackJobThatThrew,
} from "./transaction.ts";

/** A response commits, so it waits until the turn's exceptions have reached their handlers. */
const responses: [callId: number, isSuccess: boolean, text: string][] = [];

const unhandledRejections = new Map<Promise<unknown>, { reason: unknown; handlerId: number }>();

function reportFailure(callId: number | undefined, ...errors: unknown[]): void {
  const description = errors.map(describeError).join("\nafter the rollback for ");
  if (callId === undefined) host.log("error", `uncaught exception: ${description}`);
  else responses.push([callId, false, description]);
}

/** Runs `handler`. Its result, in the JSON that `formatResult` returns, answers `callId` if there is one. */
export function runHandler(
  callId: number | undefined,
  handler: () => unknown,
  formatResult?: (result: unknown) => string,
): void {
  const handlerId = beginHandler();
  try {
    const result = handler();
    if (typeof (result as PromiseLike<unknown> | undefined)?.then === "function") {
      awaitResult(callId, handlerId, Promise.resolve(result), formatResult);
    } else if (callId !== undefined) {
      responses.push([callId, true, formatResult ? formatResult(result) : "null"]);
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
  formatResult?: (result: unknown) => string,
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
  void linkWaiter({ handlerId, promise: undefined, awaitedPromise: undefined, expectFailure }, promise);
  void nativeThen.call(
    promise,
    (result) => {
      handlerPromises.delete(handlerId);
      runHandler(callId, () => result, formatResult);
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
  if (isHandled) unhandledRejections.delete(promise);
  else unhandledRejections.set(promise, { reason, handlerId: getCurrentJob().handlerId });
}

function reportUnhandledRejections(): void {
  for (const { reason, handlerId } of unhandledRejections.values()) {
    rollBackJobThatEnded(reason, handlerId);
    reportFailure(undefined, reason);
  }
  unhandledRejections.clear();
}

export function sendResponses(): void {
  if (unhandledRejections.size > 0) reportUnhandledRejections();
  endTransaction();
  for (let index = 0; index < responses.length; index++) {
    // Destructuring would allocate an iterator for each call.
    const response = responses[index];
    if (response[1]) host.respond(response[0], response[2]);
    else host.fail(response[0], response[2]);
  }
  responses.length = 0;
}
