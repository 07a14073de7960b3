// Keeps a writing call from relying on work that was refused because a read-only call's code ran it.
//
// A queue's loop stays the code of the call that has started it, and so do the functions that it calls for later calls.
// See journal/bugs/queued_job_inherits_read_only.md.

import type { Context, Handler } from "./context.ts";
import { turnFailures } from "./handler.ts";
import { host } from "./host.ts";

/** The read-only handlers whose code has, in the current turn and after a refusal, woken an unanswered writing call. */
export const refusedWakers: Handler[] = [];

/** Follows a job of the read-only `handler`. `firstJobIndex` is the number of jobs that were enqueued before it ran. */
export function recordReadOnlyJob(handler: Handler, firstJobIndex: number): void {
  handler.hasRefusedEffect ||=
    handler.hasFailedWrite === true ||
    host.isRefusedInTurn(handler.readOnlyCallId as number) ||
    host.hasRefusedEffect();
  if (!handler.hasRefusedEffect || refusedWakers.includes(handler)) return;
  for (const context of host.getLastAsyncContexts(host.getEnqueuedJobCount() - firstJobIndex))
    if (context?.handler.session === handler.session && isUnansweredWriter(context))
      return void refusedWakers.push(handler);
}

function isUnansweredWriter({ handler }: Context): boolean {
  const { callId, readOnlyCallId, responseTurnId } = handler;
  return callId !== undefined && readOnlyCallId === undefined && responseTurnId === undefined;
}

/** Follows the turn's jobs. A read-only call that fails in this turn has attempted the effect for itself, as under a lock. */
export function resetIfWriterWasRefused(): void {
  if (refusedWakers.every((handler) => turnFailures?.responses.has(handler))) return;
  const message =
    "the entity was reset because the code of a read-only call was refused an effect and then resumed a writing call, " +
    "as a shared queue of functions does";
  host.resetForRetry(message);
  throw new Error(message);
}
