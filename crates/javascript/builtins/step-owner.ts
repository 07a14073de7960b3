// Finds the durable call whose step a queue runs in the code of another call.
//
// A queue's loop stays the code of the call that has started it. See journal/bugs/queued_step_runs_twice.md.

import { type Handler, type OwnFunction, recordOwnFunctions, turnHandlers } from "./context.ts";

const MAX_FRAME_COUNT = 32;

/** The innermost function is first. */
function listStackFunctions(): object[] {
  const { stackTraceLimit, prepareStackTrace } = Error as unknown as Record<string, unknown>;
  Object.assign(Error, {
    stackTraceLimit: MAX_FRAME_COUNT,
    prepareStackTrace: (_: Error, frames: { getFunction(): object | undefined }[]) =>
      frames.flatMap((frame) => frame.getFunction() ?? []),
  });
  try {
    const stack: unknown = new Error().stack;
    return Array.isArray(stack) ? (stack as object[]) : [];
  } finally {
    Object.assign(Error, { stackTraceLimit, prepareStackTrace });
  }
}

/** Returns the other unanswered writing calls that only another handler's code can resume. */
function listWaitingHandlers(handler: Handler): Handler[] {
  const { trackedHandlers, operations } = handler.session;
  const handlers = new Set([...(trackedHandlers?.values() ?? []), ...turnHandlers]);
  handlers.delete(handler);
  if (handlers.size > 0)
    for (const { context } of operations?.values() ?? []) handlers.delete(context.handler);
  return [...handlers].filter(
    ({ callId, readOnlyCallId, responseTurnId }) =>
      callId !== undefined && readOnlyCallId === undefined && responseTurnId === undefined,
  );
}

/** Returns the other call that has created the innermost closure on the stack of `handler`, if it waits for that closure. */
export function findQueuingHandler(handler: Handler): Handler | undefined {
  if (!handler.session.hasDurableMethods || handler.readOnlyCallId !== undefined) return undefined;
  const functions = listStackFunctions();
  recordOwnFunctions();
  const matches: { depth: number; creator: Handler; entry: OwnFunction }[] = [];
  for (const creator of [handler, ...listWaitingHandlers(handler)])
    for (const entry of creator.ownFunctions ?? []) {
      const depth = functions.indexOf(entry.reference.deref() as object);
      if (depth >= 0) matches.push({ depth, creator, entry });
    }
  const innermost = matches.sort((first, second) => first.depth - second.depth).at(0);
  if (innermost && innermost.creator !== handler && !innermost.entry.isHelper) return innermost.creator;
  for (const { entry } of matches) entry.isHelper = true;
  return undefined;
}
