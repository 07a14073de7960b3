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

export class PindbError extends Error {
  override readonly name = "PindbError";
  /** The delay that the server asked for. */
  retryAfterMs?: number;
  /** The key that the request carried. Sending the request again with it resolves an unknown outcome. */
  idempotencyKey?: string;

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

/** Decodes an error response. A body that pindb did not write, such as a proxy's, has an unknown outcome. */
export function decodeError(status: number, body: string): PindbError {
  const kind = KINDS_BY_STATUS[status] ?? "internal";
  try {
    const { code, message, outcome } = (JSON.parse(body) as { error: Record<string, unknown> }).error;
    if (typeof code !== "string" || typeof message !== "string") throw new TypeError("not a pindb error");
    return new PindbError(kind, code, message, outcome === "not_applied" ? outcome : "unknown");
  } catch {
    return new PindbError(kind, "invalid_response", `status ${status}: ${body.slice(0, 200)}`, "unknown");
  }
}

function isConnectFailure(cause: unknown): boolean {
  if (cause instanceof AggregateError) return cause.errors.every(isConnectFailure);
  const { syscall, code = "" } = (cause ?? {}) as { syscall?: string; code?: string };
  return (
    syscall === "connect" || syscall === "getaddrinfo" || /CONNECT_TIMEOUT|CERT|UNABLE_TO_VERIFY/.test(code)
  );
}

/** Describes a failure of `fetch`. Only a connection that never opened is known to have sent nothing. */
export function convertFetchError(error: unknown): PindbError {
  const cause = error instanceof Error ? (error.cause ?? error) : error;
  const outcome = isConnectFailure(cause) ? "not_applied" : "unknown";
  return new PindbError("connection", "connection_failed", String(cause), outcome, { cause });
}
