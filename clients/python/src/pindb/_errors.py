"""Errors, and what they say about a request's effect."""

from typing import Any, Literal

CLIENT_CLOSED_MESSAGE = "cannot send a request, because the client has been closed"

Outcome = Literal["not_applied", "unknown"]
ErrorKind = Literal[
    "invalid_request",
    "unauthorized",
    "not_found",
    "too_large",
    "application",
    "overloaded",
    "unavailable",
    "timeout",
    "connection",
    "internal",
]

_KINDS_BY_STATUS: dict[int, ErrorKind] = {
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
}


class PindbError(Exception):
    """A failed request.

    Attributes:
        code: The server's error code, such as ``sql_error``, or the client's own.
        outcome: ``not_applied`` if no attempt had or will have an effect, and otherwise ``unknown``.
        retry_after_seconds: The delay that the server asked for.
        idempotency_key: The request's key. Sending the request again with it applies it at most once.
        cluster_time_ms: The cluster's Unix time, if ``code`` is ``key_expired`` or ``clock_skew``.
        exception: What the method threw, if ``code`` is ``application_error``: its ``name``, ``message``,
            ``cause`` and own fields, such as ``code``.
    """

    def __init__(self, kind: ErrorKind, code: str, message: str, outcome: Outcome) -> None:
        super().__init__(kind, code, message, outcome)
        self.kind = kind
        self.code = code
        self.message = message
        self.outcome = outcome
        self.retry_after_seconds: float | None = None
        self.idempotency_key: str | None = None
        self.cluster_time_ms: int | None = None
        self.exception: dict[str, Any] | None = None

    def __str__(self) -> str:
        return f"{self.message} (code: {self.code}, outcome: {self.outcome})"

    @property
    def is_transient(self) -> bool:
        """Whether the same request can succeed later."""
        return self.kind in ("overloaded", "unavailable", "timeout", "connection")


def create_invalid_request_error(message: str) -> PindbError:
    return PindbError("invalid_request", "bad_request", message, "not_applied")


def create_connection_error(url: str, cause: Exception, *, is_sent: bool) -> PindbError:
    message = f"the connection to {url} failed: {cause!r}"
    error = PindbError("connection", "connection_failed", message, "unknown" if is_sent else "not_applied")
    error.__cause__ = cause
    return error


def get_error_kind(status: int) -> ErrorKind:
    return _KINDS_BY_STATUS.get(status, "internal")
