// Requests and responses, independent of the HTTP version.
import { v4 as generateUuid } from "uuid";

import type { RequestOptions } from "./config.ts";
import { createInvalidRequestError, type Exception, getErrorKind, PindbError } from "./error.ts";
import { decodeJson, encodeJson } from "./json.ts";

/** An entity, or the cluster. Requests with the same `path` share a queue. */
export interface Target {
  readonly path: string;
  /** The text whose hash selects an entity's partition. */
  readonly routingKey?: string;
  /** The site of an entity's placement group, unless that is the default group. */
  readonly site?: string;
  /** The cached hash of `routingKey`. */
  hash?: string;
}

export const CLUSTER_TARGET: Target = { path: "/v1" };

export type Header = [name: string, value: string];

/** A POST with `body`, or a GET without one. It has a key or is read-only, so it is always repeatable. */
export interface Request {
  target: Target;
  path: string;
  /** The headers whose values repeat between requests. */
  headers: Header[];
  idempotencyKey?: string;
  /** Whether the caller chose the key, so that an earlier request may have had it. */
  hasCallerKey?: boolean;
  isReadOnly?: boolean;
  body?: string;
  startTime: number;
  deadline: number;
}

export interface Response {
  status: number;
  headers: { get(name: string): string | null | undefined };
  body: string;
}

function checkHeaderValue(name: string, value: string): string {
  if (!/^ *[!-~][ -~]*$/.test(value))
    throw createInvalidRequestError(`${name} must be printable ASCII and not empty`);
  return value.trim();
}

export class RequestFactory {
  readonly #commonHeaders: Header[];
  readonly #defaultTimeoutMs: number;
  /** How far cluster time is ahead of this machine's clock, as of the latest refusal of a key's time. */
  clockOffsetMs = 0;

  constructor(token: string, defaultTimeoutMs: number) {
    this.#commonHeaders = [
      ["authorization", `Bearer ${checkHeaderValue("token", token.trim())}`],
      ["content-type", "application/json"],
    ];
    this.#defaultTimeoutMs = defaultTimeoutMs;
  }

  /** The key carries its time, so that the cluster can refuse it once it may have forgotten it. */
  generateKey(): string {
    return `pindb:${String(Date.now() + this.clockOffsetMs).padStart(13, "0")}:${generateUuid()}`;
  }

  createRequest(target: Target, suffix: string, body: object | undefined, options: RequestOptions): Request {
    const { isReadOnly, isQuorumRead, timeoutMs = this.#defaultTimeoutMs } = options;
    if (Number.isNaN(timeoutMs)) throw createInvalidRequestError("timeoutMs must not be NaN");
    let idempotencyKey: string | undefined;
    if (options.idempotencyKey != null)
      idempotencyKey = checkHeaderValue("idempotencyKey", options.idempotencyKey);
    else if (!isReadOnly) idempotencyKey = this.generateKey();
    let headers = this.#commonHeaders;
    if (isReadOnly) headers = [...headers, ["pindb-read-only", "true"]];
    else if (options.idempotencyKey == null) headers = [...headers, ["pindb-outcome", "request"]];
    if (isQuorumRead) headers = [...headers, ["pindb-read", "quorum"]];
    const path = `${target.path}/${suffix}`;
    if (path.includes("%2F")) headers = [...headers, ["pindb-encoded-slash", "true"]];
    const startTime = performance.now();
    return {
      target,
      path,
      headers,
      idempotencyKey,
      hasCallerKey: options.idempotencyKey != null && !isReadOnly,
      isReadOnly,
      body: body && encodeJson(body),
      startTime,
      // A longer delay overflows in setTimeout.
      deadline: startTime + Math.min(timeoutMs, 2 ** 31 - 2),
    };
  }
}

/**
 * The server's deadline is earlier than the client's, so that its error, with an exact outcome, arrives in time.
 * Only the six highest bits are kept, so that the value repeats and HPACK can index it.
 */
export function createTimeoutHeader(remainingMs: number): Header {
  const timeoutMs = Math.max(remainingMs - Math.min(remainingMs / 10, 250), 1);
  const shift = Math.max(26 - Math.clz32(timeoutMs), 0);
  return ["pindb-timeout-ms", String((timeoutMs >> shift) << shift)];
}

/** Decodes an error response. A body that pindb did not write, such as a proxy's, has an unknown outcome. */
export function decodeError({ status, headers, body }: Response): PindbError {
  const kind = getErrorKind(status);
  let error: PindbError;
  try {
    const fields = (decodeJson(body) as { error: Record<string, unknown> }).error;
    const { code, message, outcome } = fields;
    if (typeof code !== "string" || typeof message !== "string") throw new TypeError("not a pindb error");
    error = new PindbError(kind, code, message, outcome === "not_applied" ? outcome : "unknown");
    error.exception = fields.exception as Exception | undefined;
    if (typeof fields.cluster_time_ms === "number") error.clusterTimeMs = fields.cluster_time_ms;
    if (typeof fields.retry_after_ms === "number") error.retryAfterMs = fields.retry_after_ms;
  } catch {
    error = new PindbError(kind, "invalid_response", `status ${status}: ${body.slice(0, 200)}`, "unknown");
  }
  error.retryAfterMs ??= Number(headers.get("retry-after")) * 1000 || undefined;
  return error;
}

export function decodeResult(request: Request, body: string): unknown {
  try {
    return decodeJson(body);
  } catch (cause) {
    const message = `cannot decode the response: ${String(cause)}`;
    const error = new PindbError("internal", "invalid_response", message, "unknown");
    error.idempotencyKey = request.idempotencyKey;
    throw error;
  }
}
