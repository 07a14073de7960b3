// Timers. They live in an instance's memory, so only an alarm survives a failover.

import { runHandler } from "./handler.ts";
import { host } from "./host.ts";
import { cancelOperation, getSession, watchOperation } from "./session.ts";

type Callback = (...parameters: unknown[]) => unknown;

const MAX_DELAY_MS = 2 ** 31 - 1;

const operationIds = new Map<number, number>();
let lastTimerId = 0;

function startTimer(callback: Callback, delayMs: unknown, parameters: unknown[], repeats: boolean): number {
  if (typeof callback !== "function") throw new TypeError("a timer's callback must be a function");
  getSession();
  const timerId = ++lastTimerId;
  const scheduleCallback = (): void => {
    const operationId = host.startTimer(
      Math.min(Math.max(Number(delayMs) || 0, repeats ? 1 : 0), MAX_DELAY_MS),
    );
    operationIds.set(timerId, operationId);
    watchOperation(operationId, () => {
      if (repeats) scheduleCallback();
      else operationIds.delete(timerId);
      runHandler(undefined, () => callback(...parameters));
    });
  };
  scheduleCallback();
  return timerId;
}

export function setTimeout(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, false);
}

export function setInterval(callback: Callback, delayMs?: number, ...parameters: unknown[]): number {
  return startTimer(callback, delayMs, parameters, true);
}

export function clearTimeout(timerId: number): void {
  const operationId = operationIds.get(timerId);
  operationIds.delete(timerId);
  if (operationId !== undefined) cancelOperation(operationId);
}

export const clearInterval = clearTimeout;

export const scheduler = {
  wait: (delayMs: number): Promise<unknown> => new Promise((resolve) => setTimeout(resolve, delayMs)),
};
