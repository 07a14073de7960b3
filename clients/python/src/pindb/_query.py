"""Queries across the entities of a class. They use httpx, whose streams pass on backpressure."""

import asyncio
import math
import random
import time
from collections.abc import AsyncGenerator, Generator, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from itertools import cycle
from typing import Any

import httpx

from ._errors import PindbError, create_connection_error
from ._json import decode_json, encode_json
from ._network import Config
from ._requests import SqlValue, decode_error, encode_statement

# A node sends at least four lines a second, and before the first it reads the object store.
_SILENCE_TIMEOUT_SECONDS = 5
_RETRY_DELAY_SECONDS = 0.1
_MAX_TIMEOUT_SECONDS = 86_400


@dataclass(frozen=True)
class EntityQuery:
    """One statement for every entity of a class.

    Attributes:
        sql: Runs on each entity, and cannot write.
        prefix: Only the entities whose names start with this text.
        reduce: A statement on the table ``results``, whose rows replace those of ``sql``.
        timeout_seconds: The limit for each entity, not for the whole query. It overrides the client's.
    """

    class_name: str
    sql: str
    params: Sequence[SqlValue] | Mapping[str, SqlValue] = ()
    _: KW_ONLY
    prefix: str | None = None
    reduce: str | None = None
    timeout_seconds: float | None = None


@dataclass(frozen=True)
class QueryPage:
    """Some rows of a query, or none.

    Attributes:
        columns: The same in all pages, except that those before the first rows can have none.
        entity_count: The entities that were read so far.
        progress: An estimate from 0 to 1.
    """

    columns: list[str]
    rows: list[list[SqlValue]]
    entity_count: int
    progress: float


class _QueryState:
    """All of a query but its I/O."""

    def __init__(self, config: Config, query: EntityQuery) -> None:
        self.is_done = False
        self.client_options: dict[str, Any] = {
            "verify": config.create_tls_context(),
            "timeout": _SILENCE_TIMEOUT_SECONDS,
            "trust_env": False,
        }
        timeout_seconds = config.timeout_seconds if query.timeout_seconds is None else query.timeout_seconds
        self._timeout_seconds = min(_MAX_TIMEOUT_SECONDS, timeout_seconds)
        self._authorization = config.authorization
        self._urls, self._url = cycle(random.sample(config.urls, len(config.urls))), ""
        self._fields = encode_statement((query.sql, query.params))
        self._fields |= {"class": query.class_name, "prefix": query.prefix, "reduce": query.reduce}
        self._columns: list[str] = []
        self._line_parts: list[bytes] = []
        # It is false after a statement's timeout, and after rows without a cursor. Both would be repeated.
        self._can_resume = True
        self._max_entity_count = 0
        self._retry_deadline = math.inf

    def start_request(self) -> dict[str, Any]:
        """Return the arguments of httpx's ``stream``."""
        self._url, self._line_parts = next(self._urls), []
        timeout_ms = max(math.ceil(1000 * self._timeout_seconds), 1)
        return {
            "method": "POST",
            "url": f"{self._url}/v1/query",
            "headers": {"authorization": self._authorization, "pindb-timeout-ms": str(timeout_ms)},
            "content": encode_json(self._fields),
        }

    def read_pages(self, chunk: bytes) -> Iterator[QueryPage]:
        *line_ends, line_start = chunk.split(b"\n")
        for line_end in line_ends:
            text, self._line_parts = b"".join([*self._line_parts, line_end]), []
            try:
                page = self._read_line(text)
            except (AttributeError, KeyError, TypeError, ValueError) as cause:
                message = f"cannot decode the response: {cause!r}"
                raise PindbError("internal", "invalid_response", message, "not_applied") from cause
            yield page
        self._line_parts.append(line_start)

    def _read_line(self, text: bytes) -> QueryPage:
        line = decode_json(text.decode())
        if "error" in line:
            error = decode_error(line["error"]["status"], "", text)
            self._can_resume &= error.kind != "timeout"
            raise error
        self._can_resume &= not line["rows"] or "cursor" in line
        if line["entity_count"] > self._max_entity_count:
            self._max_entity_count, self._retry_deadline = line["entity_count"], math.inf
        self._columns, self._fields["cursor"] = line.get("columns", self._columns), line.get("cursor")
        self.is_done = line.get("done", False)
        return QueryPage(self._columns, line["rows"], line["entity_count"], line["progress"])

    def schedule_retry(self, cause: Exception) -> float:
        """Return the seconds until the next request, or raise the query's final error."""
        error = (
            cause
            if isinstance(cause, PindbError)
            else create_connection_error(self._url, cause, is_sent=False)
        )
        delay_seconds, now = error.retry_after_seconds or _RETRY_DELAY_SECONDS, time.monotonic()
        self._retry_deadline = min(self._retry_deadline, now + self._timeout_seconds)
        if not (error.is_transient and self._can_resume and now + delay_seconds < self._retry_deadline):
            raise error
        return delay_seconds


_INCOMPLETE_MESSAGE = "the response ended before the query did"


def query_entities(config: Config, query: EntityQuery) -> Generator[QueryPage, None, None]:
    state = _QueryState(config, query)
    with httpx.Client(**state.client_options) as client:
        while True:
            try:
                with client.stream(**state.start_request()) as response:
                    if response.status_code != 200:
                        raise decode_error(response.status_code, "", response.read())
                    for chunk in response.iter_bytes():
                        yield from state.read_pages(chunk)
                        if state.is_done:
                            return
                raise OSError(_INCOMPLETE_MESSAGE)
            except (httpx.RequestError, OSError, PindbError) as cause:
                time.sleep(state.schedule_retry(cause))


async def query_entities_async(config: Config, query: EntityQuery) -> AsyncGenerator[QueryPage, None]:
    state = _QueryState(config, query)
    async with httpx.AsyncClient(**state.client_options) as client:
        while True:
            try:
                async with client.stream(**state.start_request()) as response:
                    if response.status_code != 200:
                        raise decode_error(response.status_code, "", await response.aread())
                    async for chunk in response.aiter_bytes():
                        for page in state.read_pages(chunk):
                            yield page
                        if state.is_done:
                            return
                raise OSError(_INCOMPLETE_MESSAGE)
            except (httpx.RequestError, OSError, PindbError) as cause:
                await asyncio.sleep(state.schedule_retry(cause))
