// WebSockets. The runtime keeps a connection with its tags and attachment, so an instance can be dropped while
// its sockets stay open. A `WebSocket` object is a handle that the next instance creates again.

import { deserializeValue, serializeValue } from "./clone.ts";
import { TextDecoder } from "./encoding.ts";
import { CALL_LISTENERS, Event, EventTarget } from "./events.ts";
import { host, viewBytes } from "./host.ts";
import { Request, requireResponse } from "./http.ts";
import { getSession, type Instance, type Session } from "./session.ts";
import { clearInterval, setInterval } from "./timers.ts";
import { enterTransaction } from "./transaction.ts";
import { URL } from "./url.ts";

const MAX_TAG_COUNT = 10;
const MAX_TAG_LENGTH = 256;
const MAX_ATTACHMENT_LENGTH = 16_384;
const MAX_CLOSE_REASON_BYTES = 123;
const ABNORMAL_CLOSURE = 1006;
const SERVICE_RESTART = 1012;

/** The attachment of a socket that delivers to listeners, which a later instance does not have. */
const LISTENERS_MARKER = "listeners";

interface Connection {
  session: Session;
  /** Unknown until the `fetch` handler returns the other end of the pair. */
  socketId?: number;
  /** What the application sent before `socketId` was known. */
  pendingActions: ((socketId: number) => void)[];
  peer?: WebSocket;
  tags: string[];
  attachment: string;
  isAccepted: boolean;
  isClosed: boolean;
  /** Set after `accept()`: a timer that keeps the instance, and so its listeners, in memory. */
  keepAliveTimerId?: number;
}

const connections = new WeakMap<WebSocket, Connection>();

function getConnection(socket: WebSocket): Connection {
  const connection = connections.get(socket);
  if (connection === undefined) throw new TypeError("expected a WebSocket");
  enterTransaction(connection.session);
  return connection;
}

function runWhenBound(connection: Connection, action: (socketId: number) => void): void {
  if (connection.socketId === undefined) connection.pendingActions.push(action);
  else action(connection.socketId);
}

function markClosed(socket: WebSocket, connection: Connection): void {
  connection.isClosed = true;
  if (connection.keepAliveTimerId !== undefined) clearInterval(connection.keepAliveTimerId);
  if (connection.socketId !== undefined) getRegistry().boundSockets.delete(connection.socketId);
  getRegistry().unboundSockets.delete(socket);
}

export class WebSocket extends EventTarget {
  static readonly CONNECTING = 0;
  static readonly OPEN = 1;
  static readonly CLOSING = 2;
  static readonly CLOSED = 3;

  constructor(url?: string) {
    super();
    if (url !== undefined) throw new TypeError("outgoing WebSocket connections are not supported");
    connections.set(this, {
      session: getSession(),
      pendingActions: [],
      tags: [],
      attachment: serializeValue(null),
      isAccepted: false,
      isClosed: false,
    });
  }

  get readyState(): number {
    return getConnection(this).isClosed ? WebSocket.CLOSED : WebSocket.OPEN;
  }

  accept(): void {
    getRegistry().accept(this, []);
    const connection = getConnection(this);
    connection.attachment = LISTENERS_MARKER;
    runWhenBound(connection, () => (connection.keepAliveTimerId = setInterval(() => undefined, Infinity)));
  }

  send(message: unknown): void {
    const connection = getConnection(this);
    if (!connection.isAccepted) throw new TypeError("call ctx.acceptWebSocket() or accept() before send()");
    const data = typeof message === "object" ? viewBytes(message).slice() : String(message).toWellFormed();
    runWhenBound(connection, (socketId) => host.sendWebSocketMessage(socketId, data));
  }

  close(code = 1000, reason = ""): void {
    if (!(code >= 1000 && code <= 4999))
      throw new TypeError(`a close code must be 1000 to 4999, not ${code}`);
    if (host.encodeText(reason).byteLength > MAX_CLOSE_REASON_BYTES)
      throw new TypeError(`a close reason has at most ${MAX_CLOSE_REASON_BYTES} bytes`);
    const connection = getConnection(this);
    runWhenBound(connection, (socketId) => {
      host.closeWebSocket(socketId, code, reason);
      markClosed(this, connection);
    });
  }

  serializeAttachment(value: unknown): void {
    const attachment = serializeValue(value);
    if (attachment.length > MAX_ATTACHMENT_LENGTH) {
      throw new Error(
        `an attachment has at most ${MAX_ATTACHMENT_LENGTH} serialized characters, not ${attachment.length}`,
      );
    }
    const connection = getConnection(this);
    if (connection.attachment === LISTENERS_MARKER)
      throw new TypeError("attachments need ctx.acceptWebSocket()");
    connection.attachment = attachment;
    runWhenBound(connection, (socketId) => host.setWebSocketState(socketId, connection.tags, attachment));
  }

  deserializeAttachment(): unknown {
    const { attachment } = getConnection(this);
    return attachment === LISTENERS_MARKER ? null : deserializeValue(attachment);
  }
}

export class WebSocketPair {
  readonly 0 = new WebSocket();
  readonly 1 = new WebSocket();

  constructor() {
    getConnection(this[0]).peer = this[1];
    getConnection(this[1]).peer = this[0];
  }

  [Symbol.iterator](): Iterator<WebSocket> {
    return [this[0], this[1]].values();
  }
}

export class WebSocketRequestResponsePair {
  readonly request: string;
  readonly response: string;

  constructor(request: string, response: string) {
    this.request = request;
    this.response = response;
  }
}

/** One instance's handles. */
export class WebSocketRegistry {
  readonly boundSockets = new Map<number, WebSocket>();
  readonly unboundSockets = new Set<WebSocket>();
  autoResponse: WebSocketRequestResponsePair | undefined;

  accept(socket: WebSocket, tags: string[]): void {
    const connection = getConnection(socket);
    if (connection.isAccepted) throw new Error("the WebSocket has already been accepted");
    if (tags.length > MAX_TAG_COUNT || tags.some((tag) => tag.length > MAX_TAG_LENGTH)) {
      throw new Error(`a WebSocket has at most ${MAX_TAG_COUNT} tags of ${MAX_TAG_LENGTH} characters`);
    }
    connection.isAccepted = true;
    connection.tags = tags.map(String);
    this.unboundSockets.add(socket);
  }

  list(tag: string | undefined): WebSocket[] {
    // The runtime also lists connections that still await their `fetch` handler. Those have no attachment.
    const isBound = (socketId: number): boolean =>
      this.boundSockets.has(socketId) || Boolean(host.getWebSocketState(socketId)?.[1]);
    const boundSockets = host
      .listWebSockets(tag)
      .filter(isBound)
      .map((socketId) => this.getSocket(socketId));
    const unboundSockets = [...this.unboundSockets].filter(
      (socket) => tag === undefined || this.getTags(socket).includes(tag),
    );
    return [...boundSockets, ...unboundSockets].filter(
      (socket) => getConnection(socket).attachment !== LISTENERS_MARKER,
    );
  }

  getTags(socket: WebSocket): string[] {
    return [...getConnection(socket).tags];
  }

  getSocket(socketId: number): WebSocket {
    let socket = this.boundSockets.get(socketId);
    if (socket === undefined) {
      socket = new WebSocket();
      const [tags, attachment] = host.getWebSocketState(socketId) ?? [[], serializeValue(null)];
      Object.assign(getConnection(socket), { socketId, tags, attachment, isAccepted: true });
      this.boundSockets.set(socketId, socket);
    }
    return socket;
  }
}

export function getRegistry(): WebSocketRegistry {
  return (getSession().webSockets ??= new WebSocketRegistry());
}

export function createUpgradeRequest(url: string, headers: string[][]): Request {
  const request = new Request(new URL(url, "http://localhost"), { headers });
  request.headers.set("upgrade", "websocket");
  return request;
}

/** Connects the client's socket to the pair in the `fetch` handler's result, or throws to refuse it. */
export function bindWebSocket(result: unknown, socketId: number): void {
  const { webSocket, status, body } = requireResponse(result);
  const socket = webSocket && getConnection(webSocket).peer;
  if (!socket)
    throw new Error(
      `fetch() refused the WebSocket with status ${status}: ${new TextDecoder().decode(body ?? undefined)}`,
    );
  if (!getRegistry().unboundSockets.delete(socket))
    throw new TypeError("fetch() must accept one end of a new WebSocketPair and return the other");
  getRegistry().boundSockets.set(socketId, socket);
  const connection = getConnection(socket);
  connection.socketId = socketId;
  host.setWebSocketState(socketId, connection.tags, connection.attachment);
  for (const action of connection.pendingActions.splice(0)) action(socketId);
}

export function deliverMessage(instance: Instance, socketId: number, data: string | ArrayBuffer): unknown {
  const registry = getRegistry();
  const socket = registry.getSocket(socketId);
  if (getConnection(socket).keepAliveTimerId !== undefined)
    return deliverEvent(socket, Object.assign(new Event("message"), { data }));
  if (getConnection(socket).attachment === LISTENERS_MARKER)
    return socket.close(SERVICE_RESTART, "the instance was replaced");
  if (data === registry.autoResponse?.request) return socket.send(registry.autoResponse.response);
  return instance.webSocketMessage?.(socket, data);
}

export function deliverClose(instance: Instance, socketId: number, code: number, reason: string): unknown {
  const socket = getRegistry().getSocket(socketId);
  const connection = getConnection(socket);
  markClosed(socket, connection);
  const wasClean = code !== ABNORMAL_CLOSURE;
  if (connection.keepAliveTimerId === undefined)
    return instance.webSocketClose?.(socket, code, reason, wasClean);
  return deliverEvent(socket, Object.assign(new Event("close"), { code, reason, wasClean }));
}

/** Returns the promise of an async listener that has thrown, so that the event fails and not the whole instance. */
function deliverEvent(socket: WebSocket, event: Event): unknown {
  return socket[CALL_LISTENERS](event).find((result) => result instanceof Promise && host.isRejected(result));
}
