import { v7 as generateUuid } from "uuid";

import { AttemptWindow } from "./attempt-window.ts";
import { convertFetchError, createInvalidRequestError, decodeError, PindbError } from "./error.ts";
import { decodeJson, encodeJson } from "./json.ts";
import { Routes } from "./routes.ts";

const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 500;

export interface ClientConfig {
  /** The base URLs of one or more hosts, or of a load balancer. */
  urls: string | readonly string[];
  token: string;
  /** The deadline of a request over all its attempts. The default is 30,000. */
  timeoutMs?: number;
  /** How long an attempt waits before another node is tried. The default is 3,000, and it doubles each time. */
  attemptTimeoutMs?: number;
  /** The number of attempts under a second old at which further ones wait. The default is 256. */
  maxConcurrentAttempts?: number;
  /** Whether to connect to the owners that nodes name. Set it to false if only `urls` are reachable. */
  useDirectRouting?: boolean;
  /** Replaces the global `fetch`, for example to trust a private certificate authority. */
  fetch?: typeof fetch;
}

export interface RequestOptions {
  /** The key that every attempt carries. The default is a new one. */
  idempotencyKey?: string;
  /** Makes the server refuse any effect. The request then needs no key, and so causes no commit. */
  isReadOnly?: boolean;
  /** Confirms a read with the relays instead of the owner's lease. */
  isQuorumRead?: boolean;
  timeoutMs?: number;
}

function normalizeUrl(text: string): string {
  if (!URL.canParse(text) || !/^https?:$/.test(new URL(text).protocol)) {
    throw createInvalidRequestError(`"${text}" is not an http:// or https:// URL`);
  }
  return new URL(text).href.replace(/\/$/, "");
}

function checkHeaderValue(name: string, value: string): string {
  if (!/^[ -~]+$/.test(value))
    throw createInvalidRequestError(`${name} must be printable ASCII and not empty`);
  return value;
}

/** Sends requests, and repeats them until they succeed, fail for good or reach their deadline. */
export class Transport {
  readonly #config: ClientConfig;
  readonly #authorization: string;
  readonly #routes: Routes;
  readonly #window: AttemptWindow;

  constructor(config: ClientConfig) {
    const urls = [config.urls].flat().map(normalizeUrl);
    if (urls.length === 0) throw createInvalidRequestError("urls must name at least one host");
    this.#config = config;
    this.#authorization = `Bearer ${checkHeaderValue("token", config.token.trim())}`;
    this.#routes = new Routes(urls);
    const { maxConcurrentAttempts = 256 } = config;
    if (!(maxConcurrentAttempts >= 1))
      throw createInvalidRequestError(
        `maxConcurrentAttempts must be at least 1, not ${maxConcurrentAttempts}`,
      );
    this.#window = new AttemptWindow(maxConcurrentAttempts);
  }

  /** Sends a POST with `body`, or a GET without one. */
  async send(
    entityPath: string,
    suffix: string,
    body: object | undefined,
    options: RequestOptions,
  ): Promise<unknown> {
    const idempotencyKey = options.idempotencyKey ?? (options.isReadOnly ? undefined : generateUuid());
    const headers: Record<string, string> = {
      authorization: this.#authorization,
      "content-type": "application/json",
    };
    if (idempotencyKey !== undefined)
      headers["idempotency-key"] = checkHeaderValue("idempotencyKey", idempotencyKey);
    if (options.isReadOnly) headers["pindb-read-only"] = "true";
    if (options.isQuorumRead) headers["pindb-read"] = "quorum";
    const request: RequestInit = { method: body ? "POST" : "GET", headers, body: body && encodeJson(body) };
    const deadline = performance.now() + (options.timeoutMs ?? this.#config.timeoutMs ?? 30_000);
    let attemptTimeoutMs = this.#config.attemptTimeoutMs ?? 3_000;
    let isOutcomeUnknown = false;

    for (let backoffMs = INITIAL_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      let url = "";
      try {
        // The last tenth of the time is left for the attempt, or a long queue would start only hopeless ones.
        const releasePermit = await this.#window.acquirePermit(0.9 * (deadline - performance.now()));
        url = this.#routes.selectUrl(entityPath);
        const remainingMs = Math.max(deadline - performance.now(), 1);
        // The server's deadline is earlier, so that its error, with an exact outcome, arrives in time.
        headers["pindb-timeout-ms"] = String(Math.ceil(remainingMs - Math.min(remainingMs / 10, 250)));
        return await this.#sendAttempt(
          url,
          entityPath,
          suffix,
          request,
          Math.min(attemptTimeoutMs, remainingMs),
        ).finally(releasePermit);
      } catch (cause) {
        const error = cause instanceof PindbError ? cause : convertFetchError(cause);
        const hasNodeFailed = error.kind === "connection" || error.kind === "timeout";
        if (hasNodeFailed) this.#routes.recordFailure(url, error.kind === "timeout");
        if (hasNodeFailed || error.kind === "unavailable") this.#routes.removeOwner(entityPath);
        if (error.kind === "timeout") attemptTimeoutMs *= 2;
        // A later refusal says nothing about an earlier attempt that may still be in transit.
        isOutcomeUnknown ||= error.outcome === "unknown";
        const delayMs = (error.retryAfterMs ?? 0) + backoffMs * (0.5 + Math.random() / 2);
        const canRetry = error.isTransient && error.code !== "client_overloaded";
        if (!canRetry || performance.now() + delayMs + backoffMs >= deadline) {
          error.outcome = isOutcomeUnknown ? "unknown" : "not_applied";
          error.idempotencyKey = idempotencyKey;
          throw error;
        }
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
  }

  async #sendAttempt(
    url: string,
    entityPath: string,
    suffix: string,
    request: RequestInit,
    timeoutMs: number,
  ): Promise<unknown> {
    const controller = new AbortController();
    const timer = setTimeout(() => {
      controller.abort(new PindbError("timeout", "timeout", `no response from ${url} in time`, "unknown"));
    }, timeoutMs);
    try {
      const sendRequest = this.#config.fetch ?? fetch;
      const response = await sendRequest(`${url}${entityPath}/${suffix}`, {
        ...request,
        redirect: "manual",
        signal: controller.signal,
      });
      if (response.ok) this.#routes.recordSuccess(url);
      const ownerUrl = response.headers.get("pindb-owner-url");
      if (ownerUrl && this.#config.useDirectRouting !== false)
        this.#routes.recordOwner(entityPath, ownerUrl, url);
      return decodeResponse(response, await response.text());
    } finally {
      clearTimeout(timer);
    }
  }
}

function decodeResponse(response: Response, body: string): unknown {
  if (!response.ok) {
    const error = decodeError(response.status, body);
    error.retryAfterMs = Number(response.headers.get("retry-after")) * 1000 || undefined;
    throw error;
  }
  try {
    return decodeJson(body);
  } catch (cause) {
    throw new PindbError(
      "internal",
      "invalid_response",
      `cannot decode the response: ${String(cause)}`,
      "unknown",
    );
  }
}
