// Requests, the HTTP form of their attempts, and the replies to those.
import { v4 as generateUuid } from "uuid";

import type { RequestOptions } from "./config.ts";
import type { HttpRequest } from "./connection.ts";
import { createInvalidRequestError, type Exception, getErrorKind, PindbError } from "./error.ts";
import { decodeJson, encodeJson } from "./json.ts";

/** The payload of one HTTP/2 frame. While the flow control window has room, such bodies arrive in their order. */
export const MAX_BATCH_BYTES = 16 * 1024;
/** More than the options and punctuation of a call in a batch, and its share of the enclosing object. */
const MAX_OPTION_BYTES = 128;

/** An entity, or the cluster. Requests with the same `path` share a queue. */
export interface Target {
  readonly path: string;
  /** The text whose hash selects an entity's partition. */
  readonly routingKey?: string;
  /** The site of an entity's placement group, unless that is the default group. */
  readonly site?: string;
  /** The cached hash of `routingKey`. */
  hash?: string;
  /** The bound for read-only requests. They are linearizable without one, and with 0. */
  readonly maxStalenessMs?: number;
  readonly minSequence?: number;
}

export const CLUSTER_TARGET: Target = { path: "/v1" };

/** A POST with `body`, or a GET without one. It has a key or is read-only, so it is always repeatable. */
export interface Request {
  target: Target;
  path: string;
  authorization: string;
  /** For a call, its JSON object in a batch up to the value of `arguments`. */
  batchPrefix?: string;
  idempotencyKey?: string;
  /** Whether the caller chose the key, so that an earlier request may have had it. */
  hasCallerKey?: boolean;
  isReadOnly?: boolean;
  isQuorumRead?: boolean;
  traceparent?: string;
  /** The bounds of a read that need not be linearizable. */
  staleness?: { maxMs: number; minSequence: number };
  body?: string;
  /** The sizes of `body` and `batchPrefix` in UTF-8. The second is infinite for a request that no batch can have. */
  bodyBytes: number;
  batchPrefixBytes: number;
  startTime: number;
  deadline: number;
}

/** A response, or a call's line in the response to a batch. */
export interface Reply {
  status: number;
  body: string;
  /** Present if the answering node is not the entity's owner. */
  ownerUrl?: string;
  /** The `Retry-After` header. */
  retryAfterMs?: number;
  /** Whether the server takes no batches, as a node of an earlier release or a proxy with rules for paths may not. */
  isBatchRefusal?: boolean;
}

function checkHeaderValue(name: string, value: string): string {
  if (!/^ *[!-~][ -~]*$/.test(value))
    throw createInvalidRequestError(`${name} must be printable ASCII and not empty`);
  return value.trim();
}

function countUtf8Bytes(text: string): number {
  return /[^ -~]/.test(text) ? new TextEncoder().encode(text).length : text.length;
}

export class RequestFactory {
  readonly authorization: string;
  readonly defaultTimeoutMs: number;
  /** How far cluster time is ahead of this machine's clock, as of the latest refusal of a key's time. */
  clockOffsetMs = 0;

  constructor(token: string, defaultTimeoutMs: number) {
    this.authorization = `Bearer ${checkHeaderValue("token", token.trim())}`;
    this.defaultTimeoutMs = defaultTimeoutMs;
  }

  /** The key carries its time, so that the cluster can refuse it once it may have forgotten it. */
  generateKey(): string {
    return `pindb:${String(Date.now() + this.clockOffsetMs).padStart(13, "0")}:${generateUuid()}`;
  }

  createRequest(
    target: Target,
    suffix: string,
    body: object | undefined,
    options: RequestOptions,
    batchPrefix?: string,
  ): Request {
    const { isReadOnly, isQuorumRead, timeoutMs = this.defaultTimeoutMs } = options;
    if (Number.isNaN(timeoutMs)) throw createInvalidRequestError("timeoutMs must not be NaN");
    let idempotencyKey: string | undefined;
    if (options.idempotencyKey != null)
      idempotencyKey = checkHeaderValue("idempotencyKey", options.idempotencyKey);
    else if (!isReadOnly) idempotencyKey = this.generateKey();
    const startTime = performance.now();
    const text = body && encodeJson(body);
    return {
      target,
      path: `${target.path}/${suffix}`,
      authorization: this.authorization,
      batchPrefix,
      idempotencyKey,
      hasCallerKey: options.idempotencyKey != null && !isReadOnly,
      isReadOnly,
      isQuorumRead,
      traceparent: options.traceparent ? checkHeaderValue("traceparent", options.traceparent) : undefined,
      body: text,
      bodyBytes: countUtf8Bytes(text ?? ""),
      batchPrefixBytes: batchPrefix === undefined ? Infinity : countUtf8Bytes(batchPrefix),
      startTime,
      // A longer delay overflows in setTimeout.
      deadline: startTime + Math.min(timeoutMs, 2 ** 31 - 2),
    };
  }
}

/**
 * The server's deadline is earlier than the client's, so that its error, with an exact outcome, arrives in time.
 * Only the six highest bits are kept, so that calls share a value and HPACK can index it.
 */
function computeTimeoutMs(remainingMs: number): number {
  const timeoutMs = Math.max(remainingMs - Math.min(remainingMs / 10, 250), 1);
  const shift = Math.max(26 - Math.clz32(timeoutMs), 0);
  return (timeoutMs >> shift) << shift;
}

function createHeaders(authorization: string, timeoutMs: number): Record<string, string> {
  return { authorization, "content-type": "application/json", "pindb-timeout-ms": String(timeoutMs) };
}

export function buildHttpRequest(request: Request, now: number): HttpRequest {
  const { path, body, idempotencyKey } = request;
  const headers = createHeaders(request.authorization, computeTimeoutMs(request.deadline - now));
  if (idempotencyKey) headers["idempotency-key"] = idempotencyKey;
  if (request.isReadOnly) headers["pindb-read-only"] = "true";
  else if (!request.hasCallerKey) headers["pindb-outcome"] = "request";
  if (request.isQuorumRead) headers["pindb-read"] = "quorum";
  if (request.traceparent) headers.traceparent = request.traceparent;
  if (request.staleness) {
    headers["pindb-max-staleness-ms"] = String(request.staleness.maxMs);
    headers["pindb-min-sequence"] = String(request.staleness.minSequence);
  }
  if (path.split("?", 1)[0].includes("%2F")) headers["pindb-encoded-slash"] = "true";
  return { path, headers, body };
}

/** Whether the body needs several frames. */
export function isUpload({ bodyBytes }: Request): boolean {
  return bodyBytes > MAX_BATCH_BYTES;
}

function formatTraceField(traceparent: string | undefined): string {
  return traceparent ? `,"traceparent":${JSON.stringify(traceparent)}` : "";
}

/** Returns the size of a call in a batch. It is infinite for any other request. */
export function countBatchBytes({
  batchPrefixBytes,
  bodyBytes,
  idempotencyKey = "",
  traceparent,
}: Request): number {
  const optionBytes = idempotencyKey.length + formatTraceField(traceparent).length + MAX_OPTION_BYTES;
  return batchPrefixBytes + bodyBytes + optionBytes;
}

/** The outcome of a call with a caller's key is always `unknown`, so all calls can share `Pindb-Outcome: request`. */
export function buildBatch(requests: Request[], now: number): HttpRequest {
  const batchTimeoutMs = computeTimeoutMs(Math.max(...requests.map((request) => request.deadline)) - now);
  const entries = requests.map(
    ({ batchPrefix, body, idempotencyKey, deadline, isReadOnly, isQuorumRead, staleness, traceparent }) => {
      const timeoutMs = computeTimeoutMs(deadline - now);
      let entry = `${batchPrefix}${body}`;
      if (idempotencyKey) entry += `,"idempotency_key":${JSON.stringify(idempotencyKey)}`;
      if (timeoutMs !== batchTimeoutMs) entry += `,"timeout_ms":${timeoutMs}`;
      if (isReadOnly) entry += ',"read_only":true';
      if (isQuorumRead) entry += ',"quorum_read":true';
      if (staleness)
        entry += `,"max_staleness_ms":${staleness.maxMs},"min_sequence":${staleness.minSequence}`;
      return `${entry}${formatTraceField(traceparent)}}`;
    },
  );
  const headers = {
    ...createHeaders(requests[0].authorization, batchTimeoutMs),
    "pindb-outcome": "request",
    "pindb-line-parts": "true",
  };
  return { path: "/v1/batch", headers, body: `{"calls":[${entries.join()}]}` };
}

/** Decodes an error response. A body that pindb did not write, such as a proxy's, has an unknown outcome. */
export function decodeError({ status, body, retryAfterMs }: Reply): PindbError {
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
  error.retryAfterMs ??= retryAfterMs;
  return error;
}

export function decodeResult(request: Pick<Request, "idempotencyKey">, body: string): unknown {
  try {
    return decodeJson(body);
  } catch (cause) {
    const message = `cannot decode the response: ${String(cause)}`;
    const error = new PindbError("internal", "invalid_response", message, "unknown");
    error.idempotencyKey = request.idempotencyKey;
    throw error;
  }
}
