// The interface between a node and its HTTP/2 or fetch connection.
import type { PindbError } from "./error.ts";
import type { Request, Response } from "./request.ts";

export const CONNECT_TIMEOUT_MS = 3000;
/** A node is silent while a round trip of its handshake takes longer. */
export const MAX_HANDSHAKE_STEP_MS = 250;

export type ResultHandler = (result: Response | PindbError) => void;

export interface Connection {
  readonly streamLimit: number;
  /** The default of `ClientConfig.maxConcurrentAttempts`. */
  readonly defaultMaxConcurrentAttempts: number;
  /** When `sendUploadPing` was called. It is infinite if anything has arrived since. */
  readonly uploadPingTime?: number;
  /** Absent if responses cannot queue behind each other. */
  readonly receivedBytes?: number;
  /** The latest send time of an attempt whose response has ended. The attempts maintain it. */
  answeredSendTime?: number;
  /**
   * Returns a function that cancels the request. It never calls `handleResult` synchronously. `recordProgress` gets
   * the size of each part of the response's body.
   */
  sendRequest(
    request: Request,
    remainingMs: number,
    handleResult: ResultHandler,
    recordProgress: (byteCount: number) => void,
  ): () => void;
  /** Sends a ping ahead of an upload. Pings inside it stall it while the server's output is full. */
  sendUploadPing?(): void;
  /** Returns whether data has recently arrived after the timeout of a ping from `probeBacklog`. */
  hasDelayedPing?(): boolean;
  /** Returns whether the server's output may be queued, and sends a ping if no recent one has told. */
  probeBacklog?(): boolean;
  /** Reports that an attempt has had no response for `attemptTimeoutMs`. */
  recordTimeout?(): void;
  /** Lets the open requests finish, and sends further ones on a new connection. */
  drain?(): void;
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
