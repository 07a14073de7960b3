// The functions that `src/isolate.rs` calls. Each `handle…` function runs one turn, and returns whether the
// instance is then idle. An exception that leaves one of them ends the instance.

import "./globals.ts";

import { env, getClass } from "./classes.ts";
import { parseError } from "./errors.ts";
import { closedGate } from "./gate.ts";
import { finishHandlers, type Responder, runHandler } from "./handler.ts";
import { host, loadModule } from "./host.ts";
import { parseExactJson, queueResult } from "./json.ts";
import { CLONED_ARGUMENTS_PREFIX, CLONED_ARGUMENTS_SUFFIX, FETCH_METHOD } from "./namespace.ts";
import { completeOperation, getSession, hasOperations, type Instance, startSession } from "./session.ts";
import { EntityState } from "./state.ts";
import { handlerPromises, recordConstruction, runJobs } from "./transaction.ts";

export { registerClasses, setVariables } from "./classes.ts";

export function attachEntity(className: string, name: string): void {
  startSession(getClass(className), name);
}

function finishTurn(): boolean {
  runJobs();
  finishHandlers();
  if (handlerPromises.size > 0 || closedGate !== undefined) return false;
  // No handler is left that could return these.
  getSession().webSockets?.unboundSockets.clear();
  return !hasOperations();
}

function runEvent(
  callId: number,
  handler: typeof invokeMethod,
  respond?: Responder,
  method?: string,
  parameters?: unknown,
): boolean {
  const session = getSession();
  let readOnlyCallId: number | undefined;
  if (session.instance === undefined) {
    // The constructor belongs to no call, so it may write before a read-only one.
    readOnlyCallId = host.getReadOnlyCall();
    host.setReadOnlyCall(undefined);
    session.instance = new session.entityClass.construct(new EntityState(session), env);
    recordConstruction(session);
    if (closedGate === undefined) host.setReadOnlyCall(readOnlyCallId);
  }
  const instance = session.instance;
  if (closedGate === undefined) runHandler(callId, handler, respond, instance, method, parameters);
  else
    void closedGate.promise.then(() => {
      host.setReadOnlyCall(readOnlyCallId);
      runHandler(callId, handler, respond, instance, method, parameters);
    });
  return finishTurn();
}

function invokeMethod(instance: Instance, method: string, parameters: unknown): unknown {
  const target = instance[method];
  if (typeof target !== "function")
    throw new TypeError(`${getSession().entityClass.name} has no method ${method}()`);
  return target.apply(instance, parameters as unknown[]);
}

export function handleCall(callId: number, method: string, parameters: unknown[]): boolean {
  return runEvent(callId, invokeMethod, queueResult, method, parameters);
}

/** `json` may have a tagged object or an integer that a double cannot hold. */
export function handleUnparsedCall(callId: number, method: string, json: string): boolean {
  if (!json.startsWith(CLONED_ARGUMENTS_PREFIX)) {
    const handler = (instance: Instance): unknown => invokeMethod(instance, method, parseExactJson(json));
    return runEvent(callId, handler, queueResult);
  }
  const { deserializeValue, serializeValue } = loadModule("clone");
  const handleStubCall = (instance: Instance): unknown => {
    const parameters = deserializeValue(
      json.slice(CLONED_ARGUMENTS_PREFIX.length, -CLONED_ARGUMENTS_SUFFIX.length),
    );
    if (method !== FETCH_METHOD) return invokeMethod(instance, method, parameters);
    return invokeMethod(instance, "fetch", [loadModule("http").unpackRequest(parameters)]);
  };
  return runEvent(callId, handleStubCall, (_, result) => {
    const value = method === FETCH_METHOD ? loadModule("http").packResponse(result) : result;
    host.queueJson(callId, serializeValue(value));
  });
}

export function handleAlarm(callId: number, retryCount: number): boolean {
  return runEvent(callId, (instance) =>
    invokeMethod(instance, "alarm", [{ retryCount, isRetry: retryCount > 0 }]),
  );
}

export function handleOperationSuccess(operationId: number, value: unknown): boolean {
  completeOperation(operationId, value, undefined);
  return finishTurn();
}

export function handleOperationFailure(
  operationId: number,
  description: string,
  propertiesJson: string,
): boolean {
  completeOperation(
    operationId,
    undefined,
    Object.assign(parseError(description), JSON.parse(propertiesJson) as object),
  );
  return finishTurn();
}

export function handleWebSocketOpen(
  callId: number,
  socketId: number,
  url: string,
  headers: string[][],
): boolean {
  const { bindWebSocket, createUpgradeRequest } = loadModule("web-socket");
  return runEvent(
    callId,
    (instance) => invokeMethod(instance, "fetch", [createUpgradeRequest(url, headers)]),
    (_, response) => {
      bindWebSocket(response, socketId);
      queueResult(callId, null);
    },
  );
}

export function handleWebSocketMessage(
  callId: number,
  socketId: number,
  message: string | ArrayBuffer,
): boolean {
  return runEvent(callId, (instance) => loadModule("web-socket").deliverMessage(instance, socketId, message));
}

export function handleWebSocketClose(
  callId: number,
  socketId: number,
  code: number,
  reason: string,
): boolean {
  return runEvent(callId, (instance) =>
    loadModule("web-socket").deliverClose(instance, socketId, code, reason),
  );
}
