// Both ends of `stub.fetch`. A buffered body travels in the call. A streamed one stays on its node, and the call carries a
// handle with which the other end reads it.

import { Content } from "./body-content.ts";
import { host, loadModule } from "./host.ts";
import {
  type PackedMessage,
  packRequest,
  packResponse,
  raceWithSignal,
  REDIRECT_STATUSES,
  type Request,
  Response,
  unpackRequest,
  unpackResponse,
} from "./http.ts";
import { WORKER_CLASS } from "./namespace.ts";
import { addBackgroundWork, getSession, waitForOperation } from "./session.ts";

declare module "./host.ts" {
  interface LazyModules {
    "stub-fetch": typeof import("./stub-fetch.ts");
  }
}

/** The functions of `src/host/stub_bodies.rs`. */
interface StubBodyHost {
  /** False on a host without a stream router. */
  canExportBodies(): boolean;
  exportBody(body: PackedMessage["body"]): string;
  importBody(handle: string): PackedMessage["body"];
}

interface StubMessage extends PackedMessage {
  bodyHandle?: string;
  /** In a request, whether the response may have a `bodyHandle`. */
  acceptsHandle?: boolean;
}

/** What an entity answers to a WebSocket's handshake. */
interface Handshake {
  status: number;
  headers: string[][];
  base64_body: string;
}

const bodyHost = host.loadExtension("stub-bodies") as StubBodyHost;

function exportMessage(message: StubMessage, acceptsHandle = false): StubMessage | Promise<StubMessage> {
  const { body } = message;
  if (body === undefined || body instanceof Uint8Array) return message;
  if (acceptsHandle) return { ...message, body: undefined, bodyHandle: bodyHost.exportBody(body) };
  return new Response(new Content(body))
    .arrayBuffer()
    .then((bytes) => ({ ...message, body: new Uint8Array(bytes) }));
}

function importMessage(message: StubMessage): PackedMessage {
  const { bodyHandle } = message;
  return bodyHandle === undefined ? message : { ...message, body: bodyHost.importBody(bodyHandle) };
}

/** The exporter keeps a streamed body until its reader has finished or cancelled it. */
function cancelBody(message: unknown): void {
  new Content(importMessage(message as StubMessage).body).cancel();
}

/** Runs an entity's `fetch` handler for a stub, and returns the call's result. */
export function serveStubFetch(packed: unknown, invokeHandler: (request: Request) => unknown): unknown {
  const message = packed as StubMessage;
  const result = invokeHandler(unpackRequest(importMessage(message))) as PromiseLike<unknown> | undefined;
  const exportResponse = (response: unknown): unknown =>
    exportMessage(packResponse(response), message.acceptsHandle);
  return typeof result?.then === "function" ? result.then(exportResponse) : exportResponse(result);
}

async function openWebSocket(className: string, name: string, request: Request): Promise<Response> {
  const { url, headers } = packRequest(request);
  const operationId = loadModule("worker").workerHost.openEntitySocket(className, name, url, headers);
  const json = await raceWithSignal(waitForOperation<string>(operationId), request.signal);
  const handshake = JSON.parse(json) as Handshake;
  const webSocket = handshake.status === 101 ? loadModule("web-socket").createSocket({ operationId }) : null;
  const body = webSocket ? undefined : Uint8Array.fromBase64(handshake.base64_body);
  return unpackResponse({ ...handshake, url, body, webSocket }, request);
}

/**
 * `send` delivers a message to the entity, and returns its result. With `isRepeatable`, both bodies are buffered, so that
 * the stored result is whole.
 */
export async function fetchFromEntity(
  [className, name]: [string, string],
  request: Request,
  isRepeatable: boolean,
  send: (message: unknown) => Promise<unknown>,
): Promise<Response> {
  const { entityClass } = getSession();
  if (entityClass.name === WORKER_CLASS && request.headers.get("upgrade")?.toLowerCase() === "websocket")
    return openWebSocket(className, name, request);
  const acceptsHandle = !isRepeatable && bodyHost.canExportBodies();
  const message = exportMessage({ ...packRequest(request), acceptsHandle }, acceptsHandle);
  // Without an await, the call keeps its position among the caller's other calls.
  const reply = message instanceof Promise ? message.then(send) : send(message);
  let result: StubMessage;
  try {
    result = (await raceWithSignal(reply, request.signal)) as StubMessage;
  } catch (error) {
    // After a disconnect, the Worker's request would otherwise end before the reply arrives.
    addBackgroundWork(reply.then(cancelBody, () => undefined));
    throw error;
  }
  const response = unpackResponse({ ...importMessage(result), url: request.url }, request);
  if (
    request.redirect === "follow" &&
    REDIRECT_STATUSES.includes(response.status) &&
    response.headers.has("location") &&
    entityClass.isDurableObject
  )
    throw new TypeError('stub.fetch() does not follow redirects; pass the option redirect: "manual"');
  return response;
}
