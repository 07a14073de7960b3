"""Errors, and what they say about a request's effect."""

from typing import Literal

import httpx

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
        idempotency_key: The request's key. Sending the request again with it resolves an unknown outcome.
    """

    def __init__(self, kind: ErrorKind, code: str, message: str, outcome: Outcome) -> None:
        super().__init__(kind, code, message, outcome)
        self.kind = kind
        self.code = code
        self.message = message
        self.outcome = outcome
        self.retry_after_seconds: float | None = None
        self.idempotency_key: str | None = None

    def __str__(self) -> str:
        return f"{self.message} (code: {self.code}, outcome: {self.outcome})"

    @property
    def is_transient(self) -> bool:
        """Whether the same request can succeed later."""
        return self.kind in ("overloaded", "unavailable", "timeout", "connection")


def create_invalid_request_error(message: str) -> PindbError:
    return PindbError("invalid_request", "bad_request", message, "not_applied")


def decode_error(response: httpx.Response) -> PindbError:
    """A body that pindb did not write, such as a proxy's, has an unknown outcome."""
    kind = _KINDS_BY_STATUS.get(response.status_code, "internal")
    try:
        body = response.json()["error"]
        outcome: Outcome = "not_applied" if body["outcome"] == "not_applied" else "unknown"
        error = PindbError(kind, body["code"], body["message"], outcome)
    except (KeyError, TypeError, ValueError):
        message = f"status {response.status_code}: {response.text[:200]}"
        error = PindbError(kind, "invalid_response", message, "unknown")
    if (retry_after := response.headers.get("retry-after", "")).isdecimal():
        error.retry_after_seconds = float(retry_after)
    return error


def convert_transport_error(cause: httpx.RequestError) -> PindbError:
    """Only a connection that never opened is known to have sent nothing."""
    if isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout):
        error = PindbError("connection", "connection_failed", repr(cause), "not_applied")
    elif isinstance(cause, httpx.TimeoutException):
        error = PindbError("timeout", "timeout", repr(cause), "unknown")
    else:
        error = PindbError("connection", "connection_failed", repr(cause), "unknown")
    error.__cause__ = cause
    return error
