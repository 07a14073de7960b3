// Timers. They live in an instance's memory, so only an alarm survives a failover.

import { type Context, currentSession, currentTurnId, enqueueJob, getContext } from "./context.ts";
import { host } from "./host.ts";
import { cancelOperation, getSession, watchOperation } from "./session.ts";

type Callback = (...parameters: unknown[]) => unknown;

interface Timer {
  id: number;
  /** The callback belongs to the handler that started the timer. */
  context: Context;
  callback: Callback;
  parameters: unknown[];
  delayMs: number;
  repeats: boolean;
  dueTimeMs: number;
  operationId: number;
}

/** An instance's pending timers. */
export interface Timers {
  byId: Map<number, Timer>;
  /** Ordered by due time, and then by start. */
  queue: Timer[];
}

const MAX_DELAY_MS = 2 ** 31 - 1;
const RESOLVE_FUNCTION_CLASS_ID = host.getClassId(Promise.withResolvers().resolve);

let lastTimerId = 0;
const clock = { turnId: -1, timeMs: 0 };

/** Returns the index of the first timer in `queue` that is due after `dueTimeMs`. */
function findQueueIndex(queue: Timer[], dueTimeMs: number): number {
  let [low, high] = [0, queue.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (queue[middle].dueTimeMs <= dueTimeMs) low = middle + 1;
    else high = middle;
  }
  return low;
}

function scheduleTimer(timer: Timer): void {
  const timers: Timers = (getSession().timers ??= { byId: new Map(), queue: [] });
  // As on workerd, the timers of one turn count from the same instant, so their delays alone decide their order.
  if (clock.turnId !== currentTurnId)
    Object.assign(clock, { turnId: currentTurnId, timeMs: performance.now() });
  assignOperation(timer, host.startTimer(timer.delayMs));
  timer.dueTimeMs = clock.timeMs + timer.delayMs;
  timers.byId.set(timer.id, timer);
  timers.queue.splice(findQueueIndex(timers.queue, timer.dueTimeMs), 0, timer);
}

function removeTimer({ byId, queue }: Timers, timer: Timer): void {
  byId.delete(timer.id);
  queue.splice(queue.indexOf(timer), 1);
}

/** The runtime completes operations in any order. Each completion fires the first timer, which is due too. */
function assignOperation(timer: Timer, operationId: number): void {
  timer.operationId = operationId;
  const onCompleted = (): void => {
    const timers = getSession().timers as Timers;
    const firstTimer = timers.queue[0];
    if (firstTimer !== timer) assignOperation(timer, firstTimer.operationId);
    removeTimer(timers, firstTimer);
    fireTimer(firstTimer);
  };
  watchOperation(operationId, onCompleted, timer.context.handler);
}

function fireTimer(timer: Timer): void {
  const { context, callback, parameters, repeats } = timer;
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
  scheduleTimer({
    id: ++lastTimerId,
    context: getContext(),
    callback,
    parameters,
    delayMs,
    repeats,
    dueTimeMs: 0,
    operationId: 0,
  });
  return lastTimerId;
}

export function setTimeout(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, false);
}

export function setInterval(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, true);
}

export function clearTimeout(timerId: number): void {
  const timers = currentSession?.timers;
  const timer = timers?.byId.get(timerId);
  if (!timers || !timer) return;
  removeTimer(timers, timer);
  cancelOperation(timer.operationId);
}

export const clearInterval = clearTimeout;

export const scheduler = {
  wait(delayMs: number, options?: { signal?: AbortSignal }): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const signal = options?.signal;
      signal?.throwIfAborted();
      const timerId = setTimeout(resolve, delayMs);
      signal?.addEventListener("abort", () => {
        clearTimeout(timerId);
        reject(signal.reason);
      });
    });
  },
};
