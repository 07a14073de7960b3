"""The client for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from dataclasses import replace
from functools import cached_property
from typing import Any

import httpx

from ._attempt_window import hold_permit
from ._base_client import BaseClient
from ._changes import POLL_INTERVAL_SECONDS, ChangePage, ChangeQuery, build_changes_request
from ._errors import PindbError
from ._requests import (
    READ_ONLY,
    CallResponse,
    Location,
    Request,
    RequestOptions,
    Result,
    SqlResponse,
    Statement,
    StatementResult,
    build_call_request,
    build_location_request,
    build_sql_request,
    format_entity_path,
)
from ._retries import Attempts, RetryContext


class AsyncEntity:
    """A handle to one entity. Its methods raise ``PindbError``."""

    def __init__(
        self, http: httpx.AsyncClient, context: RetryContext, permits: asyncio.Semaphore, path: str
    ) -> None:
        self._http = http
        self._context = context
        self._permits = permits
        self._path = path

    async def call(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which is applied at most once however many attempts it takes."""
        return (await self.call_with_options(method, arguments, RequestOptions())).result

    async def read(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which fails with ``forbidden`` if it tries to write. A retry runs it again."""
        return (await self.call_with_options(method, arguments, READ_ONLY)).result

    async def call_with_options(
        self, method: str, arguments: Sequence[Any], options: RequestOptions
    ) -> CallResponse:
        return await self._send_request(build_call_request(self._path, method, arguments, options))

    async def execute_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements``, each SQL text or a pair of text and parameters, as one transaction."""
        return (await self.execute_sql_with_options(statements, RequestOptions())).results

    async def query_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements`` that do not write, as ``read`` does for a method."""
        return (await self.execute_sql_with_options(statements, READ_ONLY)).results

    async def execute_sql_with_options(
        self, statements: Sequence[Statement], options: RequestOptions
    ) -> SqlResponse:
        return await self._send_request(build_sql_request(self._path, statements, options))

    async def get_location(self) -> Location:
        return await self._send_request(build_location_request(self._path))

    async def _send_request(self, request: Request[Result]) -> Result:
        attempts = Attempts(self._context, request)
        while True:
            try:
                async with hold_permit(self._permits, attempts.get_max_queue_seconds()):
                    return attempts.handle_response(await self._http.send(attempts.start_attempt()))
            except (PindbError, httpx.RequestError) as error:
                await asyncio.sleep(attempts.handle_failure(error))


class AsyncClient(BaseClient[httpx.AsyncClient]):
    """A client that the tasks of one event loop can share."""

    _http_class = httpx.AsyncClient

    @cached_property
    def _permits(self) -> asyncio.Semaphore:
        return asyncio.Semaphore(self._max_concurrent_attempts)

    def get_entity(self, class_name: str, name: str) -> AsyncEntity:
        """Return a handle without contacting the cluster."""
        return AsyncEntity(self._http, self._context, self._permits, format_entity_path(class_name, name))

    async def read_changes(self, query: ChangeQuery) -> ChangePage:
        """Read one page of the change feed."""
        sender = AsyncEntity(self._http, self._context, self._permits, "")
        return await sender._send_request(build_changes_request(query))

    async def follow_changes(self, query: ChangeQuery) -> AsyncIterator[ChangePage]:
        """Yield consecutive pages without end: one a second, possibly empty, at the end of the archive."""
        while True:
            page = await self.read_changes(query)
            yield page
            query = replace(query, cursor=page.cursor)
            if not page.has_more:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def aclose(self) -> None:
        await self._http.aclose()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_exception_info: object) -> None:
        await self.aclose()
