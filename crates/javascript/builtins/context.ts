// Which handler the running code belongs to, and which handlers have run and written in the current turn.
//
// QuickJS copies the current context to each promise reaction, so code keeps its context across awaits.

import type { Section } from "./gate.ts";
import { host } from "./host.ts";
import type { Session } from "./session.ts";

/** A call, alarm, WebSocket event or constructor, with all the helpers and timers that it starts. */
export interface Handler {
  readonly session: Session;
  /** `undefined` if nothing waits for a response. */
  readonly callId: number | undefined;
  /** `callId` if the call is read-only, so that the runtime refuses the handler's effects. */
  readonly readOnlyCallId: number | undefined;
  /** The turn in which the response was queued. */
  responseTurnId: number | undefined;
  /** Once it is set, the handler's jobs are discarded. */
  isCancelled: boolean;
  /** The latest turn in which the handler ran. */
  turnId: number;
  /** The index of the handler's first write among the writes of that turn. */
  firstWriteIndex: number | undefined;
}

export interface Context {
  readonly handler: Handler;
  /** The innermost savepoint whose callback started this code, or 0. */
  readonly savepointId: number;
  /** The innermost `blockConcurrencyWhile` callback that started this code. */
  readonly section: Section | undefined;
}

const nativeQueueMicrotask = queueMicrotask;

export let currentTurnId = 0;

/** The handlers that have run in the current turn. */
export const turnHandlers: Handler[] = [];

let currentContext: Context | undefined;
let attributedWriteCount = 0;
/** What `host.getReadOnlyCall` returned at the start of the turn, and what it would return now. */
let eventReadOnlyCallId: number | undefined;
let currentReadOnlyCallId: number | undefined;

export function beginHandlerTracking(): void {
  currentTurnId++;
  turnHandlers.length = attributedWriteCount = 0;
  currentContext = undefined;
  eventReadOnlyCallId = currentReadOnlyCallId = host.getReadOnlyCall();
}

/** Returns the context of a new handler. */
export function createContext(session: Session, callId?: number): Context {
  const handler = {
    session,
    callId,
    readOnlyCallId: callId === eventReadOnlyCallId ? callId : undefined,
    responseTurnId: undefined,
    isCancelled: false,
    turnId: 0,
    firstWriteIndex: undefined,
  };
  return { handler, savepointId: 0, section: undefined };
}

export function getContext(): Context {
  if (currentContext === undefined)
    throw new Error("this function is available only while an entity handles an event");
  return currentContext;
}

export function addTurnHandler(handler: Handler): void {
  if (handler.turnId === currentTurnId) return;
  handler.turnId = currentTurnId;
  handler.firstWriteIndex = undefined;
  turnHandlers.push(handler);
}

/** Applies until the end of the current job, or until the next call of this function. */
export function setContext(context: Context): void {
  if (context.handler !== currentContext?.handler) {
    if (currentContext !== undefined) attributeWrites();
    addTurnHandler(context.handler);
    if (context.handler.readOnlyCallId !== currentReadOnlyCallId)
      host.setReadOnlyCall((currentReadOnlyCallId = context.handler.readOnlyCallId));
  }
  currentContext = context;
  host.setAsyncContext(context);
}

/** Assigns the writes since the last call to the current handler, and returns the turn's number of writes. */
export function attributeWrites(): number {
  const writeCount = host.getWriteCount();
  if (writeCount > attributedWriteCount && currentContext !== undefined)
    currentContext.handler.firstWriteIndex ??= attributedWriteCount;
  return (attributedWriteCount = writeCount);
}

export function enqueueJob(context: Context, job: () => void): void {
  host.setAsyncContext(context);
  nativeQueueMicrotask(job);
  host.setAsyncContext(currentContext);
}
