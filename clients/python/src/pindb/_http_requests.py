"""The HTTP form of a request, and of a batch of calls."""

import json
import math
from collections.abc import Sequence
from typing import Any

from ._connection import Header, HttpRequest
from ._requests import Request

# The payload of one HTTP/2 frame. While the flow control window has room, such bodies arrive in order.
MAX_BATCH_BYTES = 16 * 1024
# More than the options and punctuation of a call in a batch, and its share of the enclosing object.
_MAX_OPTION_BYTES = 128


def is_upload(request: Request[Any]) -> bool:
    """Return whether the body needs several frames."""
    return len(request.body or b"") > MAX_BATCH_BYTES


def _format_trace_field(request: Request[Any]) -> str:
    traceparent = request.options.traceparent
    return f',"traceparent":{json.dumps(traceparent)}' if traceparent else ""


def count_batch_bytes(request: Request[Any]) -> float:
    """Return the size of a call in a batch. It is infinite for any other request."""
    if not (request.batch_prefix and request.body):
        return math.inf
    option_bytes = len(request.idempotency_key or "") + len(_format_trace_field(request)) + _MAX_OPTION_BYTES
    return len(request.batch_prefix) + len(request.body) + option_bytes


def _compute_timeout_ms(remaining_seconds: float) -> int:
    # The server's deadline is earlier, so that its error, with an exact outcome, arrives in time.
    timeout_ms = max(int(1000 * (remaining_seconds - min(remaining_seconds / 10, 0.25))), 1)
    # Only the six highest bits are kept, so that calls share a value and HPACK can index it.
    shift = max(timeout_ms.bit_length() - 6, 0)
    return timeout_ms >> shift << shift


def _create_headers(authorization: str, timeout_ms: int) -> list[Header]:
    return [
        ("authorization", authorization),
        ("content-type", "application/json"),
        ("pindb-timeout-ms", str(timeout_ms)),
    ]


def build_http_request(request: Request[Any], remaining_seconds: float, authorization: str) -> HttpRequest:
    headers = _create_headers(authorization, _compute_timeout_ms(remaining_seconds))
    if request.idempotency_key:
        headers.append(("idempotency-key", request.idempotency_key))
    if request.options.is_read_only:
        headers.append(("pindb-read-only", "true"))
    elif request.options.idempotency_key is None:
        headers.append(("pindb-outcome", "request"))
    if request.options.is_quorum_read:
        headers.append(("pindb-read", "quorum"))
    if request.max_staleness_ms:
        headers.append(("pindb-max-staleness-ms", str(request.max_staleness_ms)))
        headers.append(("pindb-min-sequence", str(request.min_sequence)))
    if request.options.traceparent:
        headers.append(("traceparent", request.options.traceparent))
    if "%2F" in request.path.partition("?")[0]:
        headers.append(("pindb-encoded-slash", "true"))
    return HttpRequest(request.path, headers, request.body)


def build_batch(calls: Sequence[tuple[Request[Any], float]], authorization: str) -> HttpRequest:
    """``calls`` has each request with its remaining seconds."""
    batch_timeout_ms = _compute_timeout_ms(max(remaining_seconds for _, remaining_seconds in calls))
    entries = []
    for request, remaining_seconds in calls:
        options = _format_trace_field(request)
        if request.idempotency_key:
            options += f',"idempotency_key":{json.dumps(request.idempotency_key)}'
        if (timeout_ms := _compute_timeout_ms(remaining_seconds)) != batch_timeout_ms:
            options += f',"timeout_ms":{timeout_ms}'
        if request.options.is_read_only:
            options += ',"read_only":true'
        if request.options.is_quorum_read:
            options += ',"quorum_read":true'
        if request.max_staleness_ms:
            options += f',"max_staleness_ms":{request.max_staleness_ms},"min_sequence":{request.min_sequence}'
        entries.append(b"%b%b%b}" % (request.batch_prefix.encode(), request.body or b"[]", options.encode()))
    # The outcome of a call with a caller's key is always unknown, so all calls can share this header.
    headers = [*_create_headers(authorization, batch_timeout_ms), ("pindb-outcome", "request")]
    headers.append(("pindb-line-parts", "true"))
    return HttpRequest("/v1/batch", headers, b'{"calls":[%b]}' % b",".join(entries))
