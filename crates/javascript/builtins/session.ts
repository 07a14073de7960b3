// The entity that this isolate currently serves, and the operations that it waits for.

import { getContext, type Handler } from "./context.ts";
import type { Gate } from "./gate.ts";
import { host } from "./host.ts";
import type { WebSocketRegistry } from "./web-socket.ts";

export type Instance = Record<string, ((...parameters: unknown[]) => unknown) | undefined>;

export interface EntityClass {
  name: string;
  construct: new (ctx: unknown, env: unknown) => Instance;
  /** Whether it follows Cloudflare's semantics where they differ from those of `Entity`. */
  isDurableObject: boolean;
}

/** The life of one instance. Module-level variables outlive it, because the isolate goes on to another entity. */
export interface Session {
  entityClass: EntityClass;
  name: string;
  instance: Instance | undefined;
  unansweredCallCount: number;
  /** The unfinished entity calls, timers and tasks, by operation id. */
  operations?: Map<number, Operation>;
  /** The operation id of each pending timer, by timer id. */
  timers?: Map<number, number>;
  webSockets?: WebSocketRegistry;
  /** Set while events are blocked. */
  gate?: Gate;
  /** Whether an alarm has been delivered, and its handler waits for the constructor. */
  isAlarmWaiting?: boolean;
  /** Whether the instance ends as soon as only cancelled handlers have work left. */
  isStale?: boolean;
  /** Whether a cancelled handler had code left to run, which may have been about to release a lock. */
  hasDiscardedCode?: boolean;
}

/** It runs outside any handler's context, so it may only settle a promise or enqueue a job. */
type CompletionCallback = (value: unknown, error: Error | undefined) => void;

interface Operation {
  handler: Handler;
  onCompleted: CompletionCallback;
}

/** `undefined` while the application's modules are evaluated. */
export let currentSession: Session | undefined;

export function startSession(entityClass: EntityClass, name: string): void {
  // The instance refers to its session. Without this cycle it is freed now, and the next one reuses its memory.
  if (currentSession !== undefined) currentSession.instance = undefined;
  currentSession = { entityClass, name, instance: undefined, unansweredCallCount: 0 };
}

export function getSession(): Session {
  if (currentSession === undefined)
    throw new Error("timers, fetch and entity calls are not available at the top level of a module");
  return currentSession;
}

export function watchOperation(operationId: number, onCompleted: CompletionCallback): void {
  (getSession().operations ??= new Map()).set(operationId, { handler: getContext().handler, onCompleted });
}

export function waitForOperation<T>(operationId: number): Promise<T> {
  return new Promise((resolve, reject) => {
    watchOperation(operationId, (value, error) => (error ? reject(error) : resolve(value as T)));
  });
}

export function completeOperation(operationId: number, value: unknown, error: Error | undefined): void {
  const { operations } = getSession();
  const operation = operations?.get(operationId);
  operations?.delete(operationId);
  operation?.onCompleted(value, error);
}

export function cancelOperation(operationId: number): void {
  if (currentSession?.operations?.delete(operationId)) host.cancelOperation(operationId);
}
