"""One HTTP request and its response. It carries one attempt, or a batch of calls."""

import math
import re
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from ._connection import Connection
from ._errors import PindbError, create_connection_error
from ._http_requests import build_batch, build_http_request, is_upload
from ._requests import Request

if TYPE_CHECKING:
    from ._link import Link
    from ._node import Node

# The fields that start a line of a batch's response. The rest is decoded like the body of a single call.
_LINE_HEAD = re.compile(rb'\{"index":(\d+)(?:,"owner_url":"([^"\\]*)")?(?:,"error":\{"status":(\d+))?')


@dataclass(slots=True)
class Reply:
    """A response, or a call's line in the response to a batch."""

    status: int
    body: bytes
    # Present if the answering node is not the entity's owner.
    owner_url: str | None = None
    # The Retry-After header.
    retry_after: str = ""
    # Whether the server takes no batches, as an earlier release or a proxy with rules for paths may not.
    is_batch_refusal: bool = False


class Attempt:
    """One transmission of a request to one node. ``handle_result`` runs at most once, never synchronously."""

    def __init__(
        self,
        node: "Node",
        request: Request[Any],
        deadline: float,
        handle_result: Callable[["Attempt", Reply | PindbError], None],
    ) -> None:
        self.node = node
        self.request = request
        self.deadline = deadline
        # None while the attempt waits in the outbox, and so can be cancelled without any effect.
        self.exchange: Exchange | None = None
        self.has_ended = False
        # Whether the route named the node as the owner when the attempt started.
        self.is_direct = False
        # Whether attempt_timeout_seconds has passed, after which the request no longer relies on a response.
        self.is_overdue = False
        self.allows_batch = True
        # Refunds the token that the attempt has spent, which is due at refund_time unless the attempt fails.
        self.refund_token: Callable[..., None] | None = None
        self.refund_time = math.inf
        self._handle_result = handle_result
        node.send_attempt(self)

    def complete(self, result: Reply | PindbError) -> None:
        if not self.has_ended:
            self._end(is_cancelled=False)
            self._handle_result(self, result)

    def cancel(self) -> None:
        if not self.has_ended:
            self._end(is_cancelled=True)

    def _end(self, *, is_cancelled: bool) -> None:
        self.has_ended = True
        if self.exchange:
            self.exchange.record_attempt_end(is_cancelled=is_cancelled)


class Exchange:
    def __init__(
        self, link: "Link", connection: Connection, attempts: list[Attempt], authorization: str
    ) -> None:
        """``attempts`` is not empty."""
        # When the request was sent, or a part of its response last arrived.
        self.activity_time = now = time.monotonic()
        self.link = link
        self._node = attempts[0].node
        self._attempts = attempts
        self._waiting_count = len(attempts)
        self._is_uploading = is_upload(attempts[0].request)
        self._has_cancelled_attempt = self._has_lines = False
        self._reply = Reply(0, b"")
        # The body, or the start of a batch's next line.
        self._chunks: list[bytes] = []
        # The parts of long lines that have arrived, by their number.
        self._parts: dict[bytes, list[bytes]] = {}
        for attempt in attempts:
            attempt.exchange = self
        calls = [(attempt.request, attempt.deadline - now) for attempt in attempts]
        request = (
            build_batch(calls, authorization)
            if len(calls) > 1
            else build_http_request(*calls[0], authorization)
        )
        self._cancel_request: Callable[[], object] | None = connection.send_request(request, self)

    def record_attempt_end(self, *, is_cancelled: bool) -> None:
        """A response that has answered every attempt is read to its end, which keeps HTTP/1.1 connected."""
        self._has_cancelled_attempt |= is_cancelled
        self._waiting_count -= 1
        if self._waiting_count == 0 and self._has_cancelled_attempt and self._cancel_request:
            self._cancel_request()
            self._end()

    def handle_upload_end(self) -> None:
        if self._is_uploading:
            self._is_uploading = False
            self._node.finish_upload(self._attempts[0])

    def handle_head(self, status: int, headers: Mapping[str, str]) -> None:
        is_batch = len(self._attempts) > 1
        is_refusal = is_batch and 400 <= status < 500 and status not in (401, 429)
        self._has_lines = is_batch and status == 200
        self._reply = Reply(
            status, b"", headers.get("pindb-owner-url"), headers.get("retry-after", ""), is_refusal
        )
        self.link.allows_batch &= not is_refusal
        self._record_response()

    def handle_data(self, chunk: bytes) -> None:
        self.activity_time = time.monotonic()
        self._record_response()
        # An incomplete last line is never used, since a proxy may have cut the response off.
        *lines, rest = chunk.split(b"\n") if self._has_lines else [chunk]
        if lines:
            lines[0] = b"".join([*self._chunks, lines[0]])
            self._chunks.clear()
        self._chunks.append(rest)
        for line in lines:
            if line.startswith((b"+", b"=")):
                number, _, text = line[1:].partition(b" ")
                self._parts.setdefault(number, []).append(text)
                if line.startswith(b"+"):
                    continue
                line = b"".join(self._parts.pop(number))
            if (head := _LINE_HEAD.match(line)) and (index := int(head[1])) < len(self._attempts):
                owner_url = head[2].decode(errors="replace") if head[2] else None
                self._attempts[index].complete(Reply(int(head[3] or 200), line, owner_url))

    def handle_end(self) -> None:
        if self._has_lines:
            cause = ConnectionError("the response to a batch ended without the call's answer")
            self.handle_failure(cause, is_sent=True)
        else:
            self._reply.body = b"".join(self._chunks)
            for attempt in self._end():
                attempt.complete(self._reply)

    def handle_failure(self, cause: Exception, *, is_sent: bool) -> None:
        for attempt in self._end():
            attempt.complete(create_connection_error(self._node.url, cause, is_sent=is_sent))

    def _record_response(self) -> None:
        """A 5xx status may come from a proxy that cannot reach the node."""
        if self._reply.status < 500:
            self._node.path.record_response()

    def _end(self) -> list[Attempt]:
        """Return the attempts that have no result. The reference cycles end here."""
        if self._cancel_request:
            self.handle_upload_end()
            self._node.finish_exchange(self)
        attempts, self._attempts, self._cancel_request = self._attempts, [], None
        return [attempt for attempt in attempts if not attempt.has_ended]
