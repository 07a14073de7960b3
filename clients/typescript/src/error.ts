/** `not_applied`: no attempt had or will have an effect. `unknown`: one may have, or still may. */
export type Outcome = "not_applied" | "unknown";

export type ErrorKind =
  | "invalid_request"
  | "unauthorized"
  | "not_found"
  | "too_large"
  | "application"
  | "overloaded"
  | "unavailable"
  | "timeout"
  | "connection"
  | "internal";

const KINDS_BY_STATUS: Partial<Record<number, ErrorKind>> = {
  400: "invalid_request",
  401: "unauthorized",
  403: "unauthorized",
  404: "not_found",
  410: "not_found",
  413: "too_large",
  421: "unavailable",
  422: "application",
  429: "overloaded",
  502: "unavailable",
  503: "unavailable",
  504: "timeout",
};

/** A value that an entity's method threw, with its own enumerable fields. */
export interface Exception {
  name?: string;
  message?: string;
  code?: unknown;
  /** An `Exception` if the cause was an `Error`, and otherwise its value. */
  cause?: unknown;
  [field: string]: unknown;
}

export class PindbError extends Error {
  override readonly name = "PindbError";
  /** The delay that the server asked for. */
  retryAfterMs?: number;
  /** The key that the request carried. Sending the request again with it resolves an unknown outcome. */
  idempotencyKey?: string;
  /** The cluster's Unix time, if `code` is `key_expired` or `clock_skew`. */
  clusterTimeMs?: number;
  /** What the method threw, if `code` is `application_error`. */
  exception?: Exception;

  constructor(
    readonly kind: ErrorKind,
    /** The server's error code, such as `sql_error`, or the client's own. */
    readonly code: string,
    message: string,
    /** What is known about the request's effect, over all of its attempts. */
    public outcome: Outcome,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }

  /** Whether the same request can succeed later. */
  get isTransient(): boolean {
    return ["overloaded", "unavailable", "timeout", "connection"].includes(this.kind);
  }
}

export function createInvalidRequestError(message: string): PindbError {
  return new PindbError("invalid_request", "bad_request", message, "not_applied");
}

export function createConnectionError(url: string, cause: unknown, outcome: Outcome): PindbError {
  const message = `the connection to ${url} failed: ${String(cause)}`;
  return new PindbError("connection", "connection_failed", message, outcome, { cause });
}

export function getErrorKind(status: number): ErrorKind {
  return KINDS_BY_STATUS[status] ?? "internal";
}
