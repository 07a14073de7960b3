// The entity that this isolate currently serves, and the operations that it waits for.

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
  instance?: Instance;
  webSockets?: WebSocketRegistry;
}

type CompletionHandler = (value: unknown, error: Error | undefined) => void;

/** `undefined` while the application's modules are evaluated. */
export let currentSession: Session | undefined;

const operations = new Map<number, CompletionHandler>();

export function startSession(entityClass: EntityClass, name: string): void {
  if (operations.size > 0) [...operations.keys()].forEach(cancelOperation);
  // The instance refers to its session. Without this cycle it is freed now, and the next one reuses its memory.
  if (currentSession !== undefined) currentSession.instance = undefined;
  currentSession = { entityClass, name, instance: undefined, webSockets: undefined };
}

export function getSession(): Session {
  if (currentSession === undefined)
    throw new Error("timers, fetch and entity calls are not available at the top level of a module");
  return currentSession;
}

export function hasOperations(): boolean {
  return operations.size > 0;
}

export function watchOperation(operationId: number, handler: CompletionHandler): void {
  operations.set(operationId, handler);
}

export function waitForOperation<T>(operationId: number): Promise<T> {
  return new Promise((resolve, reject) => {
    watchOperation(operationId, (value, error) => (error ? reject(error) : resolve(value as T)));
  });
}

export function completeOperation(operationId: number, value: unknown, error: Error | undefined): void {
  const handler = operations.get(operationId);
  operations.delete(operationId);
  handler?.(value, error);
}

export function cancelOperation(operationId: number): void {
  if (operations.delete(operationId)) host.cancelOperation(operationId);
}
