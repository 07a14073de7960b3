// The interface between a node and its HTTP/2 or fetch connections.
import type { PindbError } from "./error.ts";

export const CONNECT_TIMEOUT_MS = 3000;
/** A node is silent while a round trip of its handshake takes longer. */
export const MAX_HANDSHAKE_STEP_MS = 250;

/** The node's machine has accepted the connection, but the handshake has not ended in time. */
export class HandshakeTimeoutError extends Error {}

/** A POST with `body`, or a GET without one. */
export interface HttpRequest {
  path: string;
  headers: Record<string, string>;
  body?: string;
}

/** Its methods are never called synchronously. */
export interface ResponseHandler {
  /** The request's body no longer waits for the connection. The call may be omitted. */
  handleUploadEnd(): void;
  handleHead(status: number, getHeader: (name: string) => string | undefined): void;
  /** Gets each part of the response's body. */
  handleText(text: string): void;
  handleEnd(error?: PindbError): void;
}

export interface Connection {
  readonly streamLimit: number;
  /** The default of `ClientConfig.maxConcurrentAttempts`. */
  readonly defaultMaxConcurrentAttempts: number;
  /** Whether requests share one socket. Otherwise there are no pings, and a further connection adds nothing. */
  readonly isMultiplexed: boolean;
  /** Returns a function that cancels the request. */
  sendRequest(request: HttpRequest, handler: ResponseHandler): () => void;
  /** Closes the socket once the open requests have ended. No further ones follow. */
  drain(): void;
}

export interface ConnectionListener {
  /** How long the node's previous handshake took to fail, or 0 if it did not fail. */
  readonly failedHandshakeMs: number;
  /** One round trip of the handshake has ended. */
  onHandshakeStep(): void;
  /** The connection has opened, has a new `streamLimit`, or is no longer silent. */
  onReady(connection: Connection): void;
  onSilent(): void;
  /** The connection accepts no more requests. `cause` is absent after a graceful shutdown. */
  onClose(cause?: unknown): void;
}

/** Starts a connection. It never calls `listener` synchronously. */
export type Connector = (url: string, listener: ConnectionListener) => void;
