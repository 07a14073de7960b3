// A node or a load balancer as the client sees it: its connections, and whether calls should go to it.
import {
  type Connection,
  type Connector,
  HandshakeTimeoutError,
  MAX_HANDSHAKE_STEP_MS,
} from "./connection.ts";
import { createConnectionError, type PindbError } from "./error.ts";
import { type Attempt, Exchange, type Link } from "./exchange.ts";
import { Outbox } from "./outbox.ts";
import { PathMonitor } from "./path-monitor.ts";
import { RetryBudget } from "./retry-budget.ts";
import { runAfterIteration, setBackgroundTimeout, type Timer } from "./timer.ts";

const MIN_RECONNECT_INTERVAL_MS = 100;
const MAX_RECONNECT_INTERVAL_MS = 5000;
/** The interval between connections to nodes from the routes while none of them is reachable. */
const PROBE_INTERVAL_MS = 100;
/** Failed attempts replace a connection at most this often. */
const MIN_CONNECTION_AGE_MS = 1000;
/** An older request does not count against `maxConcurrentAttempts`, so that slow calls cannot block all others. */
const MAX_RECENT_AGE_MS = 1000;

/** The state that a client's nodes share. */
export interface Network {
  readonly connect: Connector;
  readonly maxConcurrentAttempts: number | undefined;
  /** Signals that a node has become usable or unusable, or that a route has changed. */
  readonly notifyChange: () => void;
  /** Whether the nodes that only routes name are reachable, which they are not from behind a load balancer. */
  directAccess: "untried" | "available" | "failing";
  nextProbeTime: number;
}

export class Node {
  /** When and why the node last failed or became silent, unless it has responded since. */
  failure: { time: number; cause: unknown } | undefined;
  /** Whether a route has named the URL. Any other URL may be a load balancer that repeats requests. */
  isAdvertised = false;
  /** For the requests whose owner is this node, whichever node they are sent to. */
  readonly retryBudget: RetryBudget = new RetryBudget();
  readonly path: PathMonitor;
  /** Whether `failure` is only silence, so that the node may just be slow. */
  #isSilent = false;
  readonly #network: Network;
  readonly #outbox = new Outbox();
  /** The links that are opening, or accept requests. There are several only if the streams of one have not sufficed. */
  #links: Link[] = [];
  /** The send times of the requests that count against `maxConcurrentAttempts`, oldest first. */
  readonly #recentSendTimes = new Map<Exchange, number>();
  #recentAgeTimer: Timer | undefined;
  #isFlushScheduled = false;
  #reconnectIntervalMs = 0;
  #failedHandshakeMs = 0;

  constructor(
    readonly url: string,
    /** Whether the node is one of `ClientConfig.urls`. */
    readonly isConfigured: boolean,
    network: Network,
  ) {
    this.#network = network;
    this.path = new PathMonitor(this, network.notifyChange);
  }

  get isConnected(): boolean {
    return !this.failure && this.#links.some((link) => link.connection);
  }

  get isUsable(): boolean {
    return !this.failure && this.#hasPath;
  }

  /** Whether the node is unusable only because it has not answered, which an overloaded node may not either. */
  get isSilent(): boolean {
    return this.#isSilent && this.#hasPath;
  }

  get #hasPath(): boolean {
    return !this.path.hasFailed && (this.isConfigured || this.#network.directAccess !== "failing");
  }

  /** Whether pings on `link` would detect the node's silence. */
  isMonitored(link: Link): boolean {
    return this.#links.includes(link) && link.connection?.isMultiplexed === true;
  }

  /** Starts a connection to an unusable node, or probes its failed path, unless the last try is too recent. */
  reconnectIfDue(): void {
    const now = performance.now();
    if (!this.failure) this.path.repeatProbeIfDue(now);
    if (this.#links.length > 0 || (this.failure && now < this.failure.time + this.#reconnectIntervalMs))
      return;
    if (!this.isConfigured && this.#network.directAccess === "failing") {
      if (now < this.#network.nextProbeTime) return;
      this.#network.nextProbeTime = now + PROBE_INTERVAL_MS;
    }
    this.#openLink();
  }

  /** Leaves the connection on which `attempt` failed, if a TCP load balancer may have chosen its node. */
  replaceConnection({ isDirect, exchange }: Attempt): void {
    if (!this.isConfigured || isDirect || !exchange?.link.connection?.isMultiplexed) return;
    if (performance.now() - exchange.link.startTime >= MIN_CONNECTION_AGE_MS) this.#closeLink(exchange.link);
  }

  /** `fetch` has no pings, so only a new handshake shows whether the node of an overdue `attempt` is silent. */
  probeForSilence({ exchange }: Attempt): void {
    if (exchange?.link.connection?.isMultiplexed === false) this.#closeLink(exchange.link);
  }

  /** The error of a request that was not sent because of this node's failure. */
  createConnectionError(): PindbError {
    return createConnectionError(
      this.url,
      this.failure?.cause ?? "the handshake has not ended",
      "not_applied",
    );
  }

  /** Sends `attempt` together with the others of this event loop iteration, once the node is connected. */
  sendAttempt(attempt: Attempt): void {
    this.path.recordRequest();
    this.#outbox.addAttempt(attempt);
    this.#scheduleFlush();
  }

  finishUpload(attempt: Attempt): void {
    this.#outbox.finishUpload(attempt);
    this.#scheduleFlush();
  }

  finishExchange(exchange: Exchange): void {
    exchange.link.openCount--;
    this.#recentSendTimes.delete(exchange);
    this.#scheduleFlush();
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled || !this.#outbox.canSend()) return;
    this.#isFlushScheduled = true;
    runAfterIteration(() => {
      this.#isFlushScheduled = false;
      this.#flushOutbox();
    });
  }

  /** Assigns the waiting attempts to free streams, and opens a further connection if those run out. */
  #flushOutbox(): void {
    while (this.#outbox.canSend()) {
      const link = this.#links.find(
        ({ openCount, connection }) => openCount < (connection?.streamLimit ?? 0),
      );
      if (this.failure || !link?.connection) {
        const areAllFull = !this.failure && this.#links.every((link) => link.connection?.isMultiplexed);
        if (this.#links.length === 0 || areAllFull) this.#openLink();
        return;
      }
      const recentLimit = this.#network.maxConcurrentAttempts ?? link.connection.defaultMaxConcurrentAttempts;
      if (!this.#checkRecentLimit(recentLimit)) return;
      link.openCount++;
      link.hasSent = true;
      const exchange = new Exchange(link, link.connection, this.#outbox.takeAttempts(link.allowsBatch));
      if (recentLimit < Infinity) this.#recentSendTimes.set(exchange, exchange.activityTime);
    }
  }

  /** Returns whether a further request may start. If not, a flush follows when the oldest one is no longer recent. */
  #checkRecentLimit(limit: number): boolean {
    if (this.#recentSendTimes.size < limit) return true;
    const [[exchange, sendTime]] = this.#recentSendTimes;
    const remainingMs = sendTime + MAX_RECENT_AGE_MS - performance.now();
    if (remainingMs <= 0) return this.#recentSendTimes.delete(exchange);
    clearTimeout(this.#recentAgeTimer);
    this.#recentAgeTimer = setBackgroundTimeout(() => this.#scheduleFlush(), remainingMs);
    return false;
  }

  /** The events of a link that has closed are ignored. */
  #openLink(): void {
    const link: Link = { startTime: performance.now(), openCount: 0, hasSent: false, allowsBatch: true };
    this.#links.push(link);
    let handshakeTimer: Timer | undefined;
    const onSilent = (): void => {
      if (!this.#links.includes(link)) return;
      this.#isSilent ||= !this.failure;
      this.#recordFailure("the server does not respond");
    };
    const onHandshakeStep = (): void => {
      clearTimeout(handshakeTimer);
      handshakeTimer = setBackgroundTimeout(onSilent, MAX_HANDSHAKE_STEP_MS);
    };
    onHandshakeStep();
    this.#network.connect(this.url, {
      failedHandshakeMs: this.#failedHandshakeMs,
      onHandshakeStep,
      onSilent,
      onReady: (connection) => {
        clearTimeout(handshakeTimer);
        this.#handleReady(link, connection);
      },
      onClose: (cause) => this.#closeLink(link, cause),
    });
  }

  #recordFailure(cause: unknown): void {
    if (this.isUsable) this.#network.notifyChange();
    this.failure = { time: performance.now(), cause };
    if (!this.isConfigured && this.#network.directAccess === "untried")
      this.#network.directAccess = "failing";
  }

  #handleReady(link: Link, connection: Connection): void {
    if (!this.#links.includes(link)) return connection.drain();
    if (!this.isUsable) this.#network.notifyChange();
    if (!this.isConfigured) this.#network.directAccess = "available";
    link.connection = connection;
    // A proxy is never silent, so only the end of a failure shows that the node itself is there.
    if (this.failure) this.path.recordResponse();
    this.failure = undefined;
    this.#isSilent = false;
    this.#reconnectIntervalMs = 0;
    this.#scheduleFlush();
  }

  /** Without `cause`, the link has not failed. Its open requests can still be answered. */
  #closeLink(link: Link, cause?: unknown): void {
    if (!this.#links.includes(link)) return;
    this.#failedHandshakeMs = link.connection ? 0 : performance.now() - link.startTime;
    if (!link.hasSent && this.#outbox.canSend()) cause ??= "the connection closed before its first request";
    if (cause !== undefined) {
      this.#recordFailure(cause);
      if (this.#isSilent && !(cause instanceof HandshakeTimeoutError)) {
        this.#isSilent = false;
        this.#network.notifyChange();
      }
    }
    // After a failure no link sends, so only a new handshake could end it.
    const closedLinks = this.failure ? this.#links : [link];
    this.#links = this.#links.filter((other) => !closedLinks.includes(other));
    for (const { connection } of closedLinks) connection?.drain();
    if (cause === undefined) return this.#scheduleFlush();
    const intervalMs = Math.max(2 * this.#reconnectIntervalMs, MIN_RECONNECT_INTERVAL_MS);
    this.#reconnectIntervalMs = Math.min(intervalMs, MAX_RECONNECT_INTERVAL_MS);
    for (const attempt of this.#outbox.takeAllAttempts())
      if (!attempt.hasEnded) attempt.complete(this.createConnectionError());
  }
}
