"""The attempts of one request, without I/O."""

import random
import time
import uuid
from dataclasses import dataclass, field
from typing import Generic

import httpx

from ._errors import PindbError, convert_transport_error, create_invalid_request_error, decode_error
from ._requests import Request, Result
from ._routes import Routes

_INITIAL_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.5


def check_header_value(name: str, value: str) -> str:
    if not (value and value.isascii() and value.isprintable() and value == value.strip()):
        raise create_invalid_request_error(f"{name} must be printable ASCII without surrounding spaces")
    return value


@dataclass(frozen=True)
class RetryContext:
    routes: Routes
    authorization: str = field(repr=False)
    timeout_seconds: float
    attempt_timeout_seconds: float
    use_direct_routing: bool


class Attempts(Generic[Result]):
    def __init__(self, context: RetryContext, request: Request[Result]) -> None:
        options = request.options
        self._context = context
        self._request = request
        self._headers = {"authorization": context.authorization, "content-type": "application/json"}
        if options.idempotency_key is not None:
            self._headers["idempotency-key"] = check_header_value("idempotency_key", options.idempotency_key)
        elif not options.is_read_only:
            self._headers["idempotency-key"] = str(uuid.uuid4())
        if options.is_read_only:
            self._headers["pindb-read-only"] = "true"
        if options.is_quorum_read:
            self._headers["pindb-read"] = "quorum"
        timeout = context.timeout_seconds if options.timeout_seconds is None else options.timeout_seconds
        self._deadline = time.monotonic() + timeout
        self._attempt_timeout_seconds = context.attempt_timeout_seconds
        self._backoff_seconds = _INITIAL_BACKOFF_SECONDS
        self._is_outcome_unknown = False
        self._url = ""

    def get_max_queue_seconds(self) -> float:
        """Leave a tenth of the time for the attempt, or a long queue would start only hopeless ones."""
        return 0.9 * (self._deadline - time.monotonic())

    def start_attempt(self) -> httpx.Request:
        self._url = self._context.routes.select_url(self._request.entity_path)
        remaining_seconds = max(self._deadline - time.monotonic(), 0.001)
        # The server's deadline is earlier, so that its error, with an exact outcome, arrives in time.
        server_timeout_ms = round(1000 * (remaining_seconds - min(remaining_seconds / 10, 0.25)))
        timeout = httpx.Timeout(min(self._attempt_timeout_seconds, remaining_seconds))
        return httpx.Request(
            "GET" if self._request.body is None else "POST",
            f"{self._url}{self._request.entity_path}/{self._request.suffix}",
            headers={**self._headers, "pindb-timeout-ms": str(server_timeout_ms)},
            content=self._request.body,
            extensions={"timeout": timeout.as_dict()},
        )

    def handle_response(self, response: httpx.Response) -> Result:
        if not response.is_success:
            raise decode_error(response)
        self._context.routes.record_success(self._url)
        if self._context.use_direct_routing and (owner_url := response.headers.get("pindb-owner-url")):
            self._context.routes.record_owner(self._request.entity_path, owner_url, self._url)
        return self._request.decode_response(response.content)

    def handle_failure(self, cause: PindbError | httpx.RequestError) -> float:
        """Return the delay in seconds before the next attempt, or raise the request's final error."""
        error = cause if isinstance(cause, PindbError) else convert_transport_error(cause)
        if error.kind in ("connection", "timeout"):
            self._context.routes.record_failure(self._url, is_timeout=error.kind == "timeout")
        if error.kind in ("connection", "timeout", "unavailable"):
            self._context.routes.remove_owner(self._request.entity_path)
        if error.kind == "timeout":
            self._attempt_timeout_seconds *= 2
        # A later refusal says nothing about an earlier attempt that may still be in transit.
        self._is_outcome_unknown |= error.outcome == "unknown"
        delay_seconds = (error.retry_after_seconds or 0) + self._backoff_seconds * random.uniform(0.5, 1)
        if (
            not error.is_transient
            or error.code == "client_overloaded"
            or time.monotonic() + delay_seconds + self._backoff_seconds >= self._deadline
        ):
            error.outcome = "unknown" if self._is_outcome_unknown else "not_applied"
            error.idempotency_key = self._headers.get("idempotency-key")
            raise error
        self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)
        return delay_seconds
