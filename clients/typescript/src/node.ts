// A node or a load balancer as the client sees it: its connection, and whether calls should go to it.
import { type Connection, type Connector, MAX_HANDSHAKE_STEP_MS, type ResultHandler } from "./connection.ts";
import { createConnectionError, PindbError } from "./error.ts";
import type { Request, Response } from "./request.ts";
import { computeWindowGrowth, type Permit, StreamQueue } from "./stream-queue.ts";
import { setBackgroundTimeout, type Timer } from "./timer.ts";
import { countUploadBytes, MIN_UPLOAD_BYTES_PER_MS, type Uploads } from "./uploads.ts";

const MIN_RECONNECT_INTERVAL_MS = 100;
const MAX_RECONNECT_INTERVAL_MS = 5000;
/** The interval between connections to nodes from the routes while none of them is reachable. */
const PROBE_INTERVAL_MS = 100;
/** Failed attempts replace a connection at most this often. */
const MIN_CONNECTION_AGE_MS = 1000;
/** Copies of a larger request or response would take a slow link from the attempt that is transferring it. */
const MAX_SMALL_TRANSFER_BYTES = 64 * 1024;
const MAX_DOWNLOAD_PAUSE_MS = 2000;
/** A connection that has received more than this carries responses, and not only answers to pings. */
const MIN_BACKLOG_BYTES = 4 * 1024;

/** The state that a client's nodes share. */
export interface Network {
  readonly connect: Connector;
  readonly maxConcurrentAttempts: number | undefined;
  /** Signals that a node has become usable or unusable, or that a route has changed. */
  readonly notifyChange: () => void;
  /** Whether the nodes that only routes name are reachable, which they are not from behind a load balancer. */
  directAccess: "untried" | "available" | "failing";
  nextProbeTime: number;
  readonly uploads: Uploads;
}

/** One transmission of a request to one node. `handleResult` is called at most once, and never synchronously. */
export class Attempt {
  /** Absent while the attempt waits for a connection or a stream, and so can be cancelled without any effect. */
  sendTime: number | undefined;
  /** When a part of the response's body last arrived. */
  receiveTime = -Infinity;
  receivedBytes = 0;
  /** Whether the route named `node` as the owner when the attempt started. */
  isDirect = false;
  /** Whether `attemptTimeoutMs` has passed, after which the request no longer relies on a response. */
  isOverdue = false;
  readonly node: Node;
  readonly #request: Request;
  readonly #handleResult: ResultHandler;
  readonly #handleDownload: (() => void) | undefined;
  readonly #permit: Permit<Attempt>;
  #cancelStream: (() => void) | undefined;
  /** The size of the body once it is sent, unless it is small. */
  #uploadBytes = 0;
  #connection: Connection | undefined;
  /** What the connection had received when the attempt was sent. */
  #initialConnectionBytes = 0;
  /** The same at the latest call of `confirmBacklog`. */
  #checkedConnectionBytes = 0;
  /** Whether a request that was sent after this one became overdue was answered first, despite a backlog. */
  isOvertaken = false;

  /** `handleDownload` follows each further part of a large response. */
  constructor(node: Node, request: Request, handleResult: ResultHandler, handleDownload?: () => void) {
    this.node = node;
    this.#request = request;
    this.#handleResult = handleResult;
    this.#handleDownload = handleDownload;
    node.startConnection();
    const lateTime = (request.startTime + request.deadline) / 2;
    this.#permit = node.queue.requestPermit(request.target.path, this, lateTime);
  }

  get isSent(): boolean {
    return this.sendTime !== undefined;
  }

  /** Until this time, an upload or a large response counts as being transferred. */
  get transferDeadline(): number {
    if (this.receivedBytes > MAX_SMALL_TRANSFER_BYTES) return this.receiveTime + MAX_DOWNLOAD_PAUSE_MS;
    if (this.sendTime === undefined || this.#uploadBytes === 0) return -Infinity;
    let uploadTimeMs = this.node.uploads.estimateTimeMs();
    if (this.#uploadBytes > MAX_SMALL_TRANSFER_BYTES)
      uploadTimeMs = Math.max(uploadTimeMs, this.#uploadBytes / MIN_UPLOAD_BYTES_PER_MS);
    const pingTime = Math.max(this.sendTime, this.#connection?.uploadPingTime ?? Infinity);
    return Math.min(
      this.sendTime + Math.min(uploadTimeMs, ((this.#request.deadline - this.sendTime) * 2) / 3),
      pingTime + this.node.uploads.estimateSilenceMs(),
    );
  }

  /** Whether a large transfer may delay the pings. An upload does not explain a failed connection. */
  get isSilenceExpected(): boolean {
    const isUploading = this.#uploadBytes > MAX_SMALL_TRANSFER_BYTES && !this.node.hasConnectionFailed;
    const isDownloading = this.receivedBytes > MAX_SMALL_TRANSFER_BYTES;
    return (isUploading || isDownloading) && performance.now() < this.transferDeadline;
  }

  /** Returns whether the response may be queued behind others that its connection is receiving. */
  probeBacklog(overdueTime: number): boolean {
    this.isOvertaken =
      this.receivedBytes === 0 &&
      (this.#connection?.answeredSendTime ?? 0) > overdueTime &&
      this.#connection?.hasDelayedPing?.() === true;
    if (this.isOvertaken) return false;
    const byteCount = (this.#connection?.receivedBytes ?? 0) - this.#initialConnectionBytes;
    return byteCount > MIN_BACKLOG_BYTES && this.#connection?.probeBacklog?.() === true;
  }

  /** Returns whether responses have arrived since the previous call, and have delayed a ping. */
  confirmBacklog(): boolean {
    if (this.isOvertaken && this.receivedBytes === 0) return false;
    const byteCount = (this.#connection?.receivedBytes ?? 0) - this.#checkedConnectionBytes;
    this.#checkedConnectionBytes += byteCount;
    return (
      byteCount > MIN_BACKLOG_BYTES &&
      this.#connection?.probeBacklog?.() === true &&
      this.#connection?.hasDelayedPing?.() === true
    );
  }

  send(connection: Connection): void {
    this.#connection = connection;
    this.#initialConnectionBytes = this.#checkedConnectionBytes = connection.receivedBytes ?? 0;
    this.sendTime = performance.now();
    const remainingMs = this.#request.deadline - this.sendTime;
    this.#uploadBytes = countUploadBytes(this.#request.body);
    if (this.#uploadBytes > 0) this.node.uploads.addUpload(connection, this.#uploadBytes);
    this.#cancelStream = connection.sendRequest(
      this.#request,
      remainingMs,
      (result) => this.complete(result),
      (byteCount) => this.#recordProgress(byteCount),
    );
  }

  complete(result: Response | PindbError): void {
    const isRefused = !(result instanceof PindbError) && (result.status === 429 || result.status === 504);
    if (!this.#releasePermit(isRefused)) return;
    if (this.#connection && !(result instanceof PindbError))
      this.#connection.answeredSendTime = Math.max(
        this.#connection.answeredSendTime ?? 0,
        this.sendTime ?? 0,
      );
    const isSuccess = !(result instanceof PindbError) && result.status >= 200 && result.status < 300;
    if (isSuccess && this.#uploadBytes > 0 && this.sendTime !== undefined)
      this.node.uploads.recordSuccess(this.#uploadBytes, performance.now() - this.sendTime);
    this.#handleResult(result);
  }

  cancel(): void {
    if (this.#releasePermit(false)) this.#cancelStream?.();
  }

  #recordProgress(byteCount: number): void {
    this.receiveTime = performance.now();
    this.receivedBytes += byteCount;
    if (this.receivedBytes <= MAX_SMALL_TRANSFER_BYTES || this.#permit.state === "released") return;
    this.#handleDownload?.();
  }

  #releasePermit(isRefused: boolean): boolean {
    if (this.#connection && this.#uploadBytes > 0 && this.#permit.state !== "released")
      this.node.uploads.removeUpload(this.#connection, this.#uploadBytes);
    const now = performance.now();
    const remainingMs = this.#request.deadline - now;
    const windowGrowth = computeWindowGrowth(now - (this.sendTime ?? now), remainingMs);
    return this.node.queue.releasePermit(this.#permit, isRefused || remainingMs <= 0, windowGrowth);
  }
}

/** A connection that is opening or open. */
interface Link {
  connection?: Connection;
  handshakeTimer?: Timer;
  hasSent: boolean;
  startTime: number;
}

export class Node {
  readonly queue = new StreamQueue<Attempt>((attempt) => this.#sendAttempt(attempt));
  /** When and why the node last failed or became silent, unless it has responded since. */
  failure: { time: number; cause: unknown } | undefined;
  /** Whether a route has named the URL. Any other URL may be a load balancer that repeats requests. */
  isAdvertised = false;
  readonly #network: Network;
  #link: Link | undefined;
  #reconnectIntervalMs = 0;
  #failedHandshakeMs = 0;

  constructor(
    readonly url: string,
    /** Whether the node is one of `ClientConfig.urls`. */
    readonly isConfigured: boolean,
    network: Network,
  ) {
    this.#network = network;
  }

  get isConnected(): boolean {
    return !this.failure && this.#link?.connection !== undefined;
  }

  get isUsable(): boolean {
    return !this.failure && (this.isConfigured || this.#network.directAccess !== "failing");
  }

  /** Whether a connection has failed since the node last responded. */
  get hasConnectionFailed(): boolean {
    return this.#reconnectIntervalMs > 0;
  }

  get uploads(): Uploads {
    return this.#network.uploads;
  }

  /** Starts a connection to an unusable node, unless the last one failed too recently. */
  reconnectIfDue(): void {
    const now = performance.now();
    if (this.#link || (this.failure && now < this.failure.time + this.#reconnectIntervalMs)) return;
    if (!this.isConfigured && this.#network.directAccess === "failing") {
      if (now < this.#network.nextProbeTime) return;
      this.#network.nextProbeTime = now + PROBE_INTERVAL_MS;
    }
    this.startConnection();
  }

  /** Leaves the connection on which `attempt` failed, if a TCP load balancer may have chosen its node. */
  replaceConnection({ isDirect, sendTime }: Attempt): void {
    if (!this.isConfigured || isDirect || sendTime === undefined || !this.#link) return;
    if (this.#link.startTime <= Math.min(sendTime, performance.now() - MIN_CONNECTION_AGE_MS))
      this.#link.connection?.drain?.();
  }

  recordTimeout(): void {
    this.#link?.connection?.recordTimeout?.();
  }

  /** The error of a request that was not sent because of this node's failure. */
  createConnectionError(): PindbError {
    return createConnectionError(
      this.url,
      this.failure?.cause ?? "the handshake has not ended",
      "not_applied",
    );
  }

  /** Connects unless a connection is opening or open. */
  startConnection(): void {
    if (this.#link) return;
    const link: Link = (this.#link = { hasSent: false, startTime: performance.now() });
    const onSilent = (): void => {
      if (this.#link === link) this.#recordFailure("the server does not respond");
    };
    const onHandshakeStep = (): void => {
      clearTimeout(link.handshakeTimer);
      link.handshakeTimer = setBackgroundTimeout(onSilent, MAX_HANDSHAKE_STEP_MS);
    };
    onHandshakeStep();
    this.#network.connect(this.url, {
      failedHandshakeMs: this.#failedHandshakeMs,
      onHandshakeStep,
      onSilent,
      onReady: (connection) => this.#handleReady(link, connection),
      onClose: (cause) => this.#handleClose(link, cause),
    });
  }

  #sendAttempt(attempt: Attempt): void {
    if (!this.#link?.connection)
      throw new Error(`the stream limit of ${this.url} is not 0 without a connection`);
    this.#link.hasSent = true;
    attempt.send(this.#link.connection);
  }

  #recordFailure(cause: unknown): void {
    if (this.isUsable) this.#network.notifyChange();
    this.failure = { time: performance.now(), cause };
    this.queue.setLimits(0);
    if (!this.isConfigured && this.#network.directAccess === "untried")
      this.#network.directAccess = "failing";
  }

  #handleReady(link: Link, connection: Connection): void {
    if (this.#link !== link) return;
    clearTimeout(link.handshakeTimer);
    if (!this.isUsable) this.#network.notifyChange();
    if (!this.isConfigured) this.#network.directAccess = "available";
    link.connection = connection;
    this.failure = undefined;
    this.#reconnectIntervalMs = 0;
    const recentLimit = this.#network.maxConcurrentAttempts ?? connection.defaultMaxConcurrentAttempts;
    this.queue.setLimits(connection.streamLimit, recentLimit);
  }

  #handleClose(link: Link, cause: unknown): void {
    if (this.#link !== link) return;
    this.#link = undefined;
    this.#failedHandshakeMs = link.connection ? 0 : performance.now() - link.startTime;
    this.queue.setLimits(0);
    const waitingAttempts = this.queue.listWaitingItems();
    if (cause === undefined && waitingAttempts.length === 0) return;
    if (cause === undefined && link.hasSent) return this.startConnection();
    this.#recordFailure(cause ?? "the server closed the connection before the first request");
    const intervalMs = Math.max(2 * this.#reconnectIntervalMs, MIN_RECONNECT_INTERVAL_MS);
    this.#reconnectIntervalMs = Math.min(intervalMs, MAX_RECONNECT_INTERVAL_MS);
    for (const attempt of waitingAttempts) attempt.complete(this.createConnectionError());
  }
}
