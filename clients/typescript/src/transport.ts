import {
  checkOptionNames,
  CLIENT_OPTION_NAMES,
  type ClientConfig,
  REQUEST_OPTION_NAMES,
  type RequestOptions,
} from "./config.ts";
import type { Connector } from "./connection.ts";
import { Delivery } from "./delivery.ts";
import { createInvalidRequestError, PindbError } from "./error.ts";
import { connectWithFetch } from "./fetch-connection.ts";
import type { Network } from "./node.ts";
import { decodeResult, type Request, RequestFactory, type Target } from "./request.ts";
import { RetryBudget } from "./retry-budget.ts";
import { RouteDiscovery } from "./route-discovery.ts";
import { Routes } from "./routes.ts";
import { SequenceCache } from "./sequence-cache.ts";

/** Valid names and keys need far less. A proxy may reset the stream of a longer head, which would cause retries. */
const MAX_HEAD_BYTES = 8192;

/** Sends a client's requests, and holds the state that they share. */
export class Transport {
  readonly requestFactory: RequestFactory;
  readonly network: Network;
  readonly routes: Routes;
  readonly discovery: RouteDiscovery = new RouteDiscovery(this);
  /** For the requests whose owner is not known. */
  readonly retryBudget = new RetryBudget();
  /** The requests that have not ended, in no order. The discarded tables of a `Set` would keep ended ones from being collected. */
  readonly deliveries: Delivery[] = [];
  readonly #sequences = new SequenceCache();
  readonly fetch: ClientConfig["fetch"];
  readonly attemptTimeoutMs: number;
  readonly useDirectRouting: boolean;
  readonly urlsNeverRepeat: boolean;
  #isChangePending = false;

  /** `connect` applies unless `config` has a `fetch`. */
  constructor(config: ClientConfig, connect: Connector) {
    checkOptionNames(config, CLIENT_OPTION_NAMES);
    const { maxConcurrentAttempts } = config;
    if (maxConcurrentAttempts !== undefined && !(maxConcurrentAttempts >= 1))
      throw createInvalidRequestError(
        `maxConcurrentAttempts must be at least 1, not ${maxConcurrentAttempts}`,
      );
    this.network = {
      connect: config.fetch ? (url, listener) => connectWithFetch(url, listener, config.fetch) : connect,
      maxConcurrentAttempts,
      notifyChange: () => this.#notifyChange(),
      directAccess: "untried",
      nextProbeTime: 0,
    };
    this.routes = new Routes([config.urls].flat(), this.network);
    this.requestFactory = new RequestFactory(config.token, config.timeoutMs ?? 30_000);
    this.attemptTimeoutMs = Math.max(config.attemptTimeoutMs ?? 3000, 1);
    this.fetch = config.fetch;
    this.useDirectRouting = config.useDirectRouting ?? true;
    this.urlsNeverRepeat = config.urlsNeverRepeat ?? false;
  }

  /** Sends a POST with `body`, or a GET without one, and returns the decoded response. A call has `batchPrefix`. */
  async send(
    target: Target,
    suffix: string,
    body: object | undefined,
    options: RequestOptions,
    batchPrefix?: string,
  ): Promise<unknown> {
    checkOptionNames(options, REQUEST_OPTION_NAMES);
    const request = this.requestFactory.createRequest(target, suffix, body, options, batchPrefix);
    const headBytes =
      request.path.length + (options.idempotencyKey?.length ?? 0) + (options.traceparent?.length ?? 0);
    if (headBytes > MAX_HEAD_BYTES)
      throw createInvalidRequestError(
        `the path, idempotencyKey and traceparent have ${headBytes} bytes, but at most ${MAX_HEAD_BYTES} are allowed`,
      );
    const { minSequence = 0 } = target;
    if (target.maxStalenessMs && body && request.isReadOnly && !request.isQuorumRead)
      request.staleness = {
        maxMs: target.maxStalenessMs,
        minSequence: Math.max(this.#sequences.getSequence(target.path), minSequence),
      };
    try {
      return this.#readResponse(request, await this.deliverRequest(request, false));
    } catch (error) {
      if (!(error instanceof PindbError)) throw error;
      // The cluster was restored from a backup that lacks a commit which this client has seen.
      if (
        request.staleness &&
        request.staleness.minSequence > minSequence &&
        error.code === "bad_request" &&
        error.message.startsWith("min_sequence")
      ) {
        this.#sequences.removeSequence(target.path);
        const retry = { ...request, staleness: { ...request.staleness, minSequence } };
        return this.#readResponse(retry, await this.deliverRequest(retry, false));
      }
      if (error.clusterTimeMs === undefined) throw error;
      this.requestFactory.clockOffsetMs = error.clusterTimeMs - Date.now();
      // A new key is safe only if no attempt with the old one has run. That is never known of a caller's key.
      if (error.outcome !== "not_applied") throw error;
      const retry = { ...request, idempotencyKey: this.requestFactory.generateKey() };
      return this.#readResponse(retry, await this.deliverRequest(retry, false));
    }
  }

  #readResponse(request: Request, body: string): unknown {
    const response = decodeResult(request, body) as { sequence?: unknown } | null;
    if (typeof response?.sequence === "number")
      this.#sequences.recordSequence(request.target.path, response.sequence);
    return response;
  }

  /** Returns the body of a successful response. With `isBackground`, the process may exit before that. */
  deliverRequest(request: Request, isBackground: boolean): Promise<string> {
    return new Promise((resolve, reject) =>
      new Delivery(this, request, isBackground, resolve, reject).start(),
    );
  }

  #notifyChange(): void {
    if (this.#isChangePending) return;
    this.#isChangePending = true;
    queueMicrotask(() => {
      this.#isChangePending = false;
      const deliveries = [...this.deliveries].sort((left, right) => left.serialNumber - right.serialNumber);
      for (const delivery of deliveries) delivery.handleChange();
    });
  }
}
