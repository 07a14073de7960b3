// Timers. They live in an instance's memory, so only an alarm survives a failover.

import { type Context, enqueueJob, getContext } from "./context.ts";
import { host } from "./host.ts";
import { cancelOperation, currentSession, getSession, watchOperation } from "./session.ts";

type Callback = (...parameters: unknown[]) => unknown;

interface Timer {
  id: number;
  /** The callback belongs to the handler that started the timer. */
  context: Context;
  callback: Callback;
  parameters: unknown[];
  delayMs: number;
  repeats: boolean;
}

const MAX_DELAY_MS = 2 ** 31 - 1;
const RESOLVE_FUNCTION_CLASS_ID = host.getClassId(Promise.withResolvers().resolve);

let lastTimerId = 0;

function scheduleTimer(timer: Timer): void {
  const operationId = host.startTimer(timer.delayMs);
  (getSession().timers ??= new Map()).set(timer.id, operationId);
  watchOperation(operationId, () => fireTimer(timer));
}

function fireTimer(timer: Timer): void {
  const { context, callback, parameters, repeats } = timer;
  getSession().timers?.delete(timer.id);
  // Resolving a promise runs no code of the timer's handler, and other handlers may share that promise.
  if (!repeats && host.getClassId(callback) === RESOLVE_FUNCTION_CLASS_ID)
    return void callback(...parameters);
  enqueueJob(context, () => {
    if (repeats) scheduleTimer(timer);
    callback(...parameters);
  });
}

function startTimer(callback: Callback, delay: unknown, parameters: unknown[], repeats: boolean): number {
  if (typeof callback !== "function") throw new TypeError("a timer's callback must be a function");
  getSession();
  const delayMs = Math.min(Math.max(Number(delay) || 0, repeats ? 1 : 0), MAX_DELAY_MS);
  scheduleTimer({ id: ++lastTimerId, context: getContext(), callback, parameters, delayMs, repeats });
  return lastTimerId;
}

export function setTimeout(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, false);
}

export function setInterval(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, true);
}

export function clearTimeout(timerId: number): void {
  const operationId = currentSession?.timers?.get(timerId);
  currentSession?.timers?.delete(timerId);
  if (operationId !== undefined) cancelOperation(operationId);
}

export const clearInterval = clearTimeout;

export const scheduler = {
  wait: (delayMs: number): Promise<unknown> => new Promise((resolve) => setTimeout(resolve, delayMs)),
};
