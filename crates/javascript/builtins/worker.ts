// The default export, which runs as a class whose instance serves one request or cron tick. See docs/worker.md.

import type { HostBody } from "./body-host.ts";
import { getContent } from "./body.ts";
import { env, findWorkerHandler, namespaces } from "./classes.ts";
import { AbortController, isSignalObserved } from "./events.ts";
import { host, loadModule } from "./host.ts";
import { isStreamed, METHODS, packResponse, requireResponse, Response, unpackRequest } from "./http.ts";
import { WORKER_CLASS } from "./namespace.ts";
import { addBackgroundWork, type EntityClass } from "./session.ts";
import { setInterval } from "./timers.ts";
import { defineTag } from "./web-idl.ts";

declare module "./host.ts" {
  interface LazyModules {
    worker: typeof import("./worker.ts");
  }
}

/** The functions of `src/host/worker.rs`. */
export interface WorkerHost {
  takeRequestBody(): [body: HostBody, length: number | undefined];
  sendResponse(
    status: number,
    statusText: string,
    headers: string[][],
    body: HostBody,
    length: number | undefined,
  ): void;
  /** Returns the id of the Worker's own end, or `undefined` if the client gets the socket of `operationId`. */
  sendUpgrade(headers: string[][], operationId: number | undefined): number | undefined;
  callEntityWithKey(className: string, name: string, method: string, json: string, key: string): number;
  openEntitySocket(className: string, name: string, url: string, headers: string[][]): number;
  acceptEntitySocket(operationId: number): number;
}

export const workerHost = host.loadExtension("worker") as WorkerHost;

class ExecutionContext {
  readonly props = {};

  get exports(): object {
    return namespaces;
  }

  waitUntil(promise: unknown): void {
    addBackgroundWork(Promise.resolve(promise));
  }

  /** There is no origin server to which a request could pass. */
  passThroughOnException(): void {}
}

defineTag(ExecutionContext);

function invokeHandler(name: string, event: unknown): unknown {
  const [handler, context] = [findWorkerHandler(name), new ExecutionContext()];
  if (typeof handler === "function") return new handler(context, env)[name](event);
  return handler?.[name](event, env, context);
}

/** `onCancel` runs if the client cancels the stream of the body. */
function sendResponse(response: Response, onCancel?: () => void): void {
  if (response.webSocket) return loadModule("web-socket").sendWorkerSocket(response, response.webSocket);
  const { status, statusText, headers, body, length } = packResponse(response, onCancel);
  workerHost.sendResponse(status, statusText, headers, body, length);
}

class WorkerInstance {
  readonly #abortController = new AbortController();

  async fetch(method: string, url: string, headers: string[][]): Promise<void> {
    if (!METHODS.includes(method)) return sendResponse(new Response("Not Implemented", { status: 501 }));
    const [body, length] = workerHost.takeRequestBody();
    const { signal } = this.#abortController;
    const request = unpackRequest({ method, url, headers, body, length }, signal);
    const response = requireResponse(await invokeHandler("fetch", request));
    // A disconnect cancels the response's body without the instance.
    getContent(response)?.removeAbortSignal(signal);
    const hasStreamedBody = isStreamed(response);
    sendResponse(response, () => this.abort());
    // An idle instance can be replaced before the driver's own call, and its listeners with it.
    if (hasStreamedBody) this.waitForAbort();
  }

  waitForAbort(): void {
    if (isSignalObserved(this.#abortController.signal)) setInterval(() => undefined, Infinity);
  }

  abort(): void {
    this.#abortController.abort(new DOMException("The client has disconnected", "AbortError"));
  }

  async scheduled(cron: string, scheduledTime: number): Promise<void> {
    await invokeHandler("scheduled", { cron, scheduledTime, type: "scheduled", noRetry(): void {} });
  }
}

export const workerClass: EntityClass = {
  name: WORKER_CLASS,
  construct: WorkerInstance as unknown as EntityClass["construct"],
  // Like a `DurableObject`, it follows workerd, and an exception rolls nothing back.
  isDurableObject: true,
  hasInstancePerCall: false,
};
