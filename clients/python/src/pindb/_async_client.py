"""The client for asyncio."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Any

from ._base_client import BaseClient
from ._changes import POLL_INTERVAL_SECONDS, ChangePage, ChangeQuery, FollowerState, build_changes_request
from ._delivery import Transport
from ._errors import CLIENT_CLOSED_MESSAGE, PindbError
from ._listing import ListedEntity, build_list_request
from ._query import EntityQuery, QueryPage, query_entities_async
from ._requests import (
    DEFAULT_OPTIONS,
    READ_ONLY,
    CallResponse,
    Location,
    Request,
    RequestOptions,
    Result,
    SqlResponse,
    Statement,
    StatementResult,
    Target,
    build_call_request,
    build_location_request,
    build_sql_request,
    create_entity_target,
)


class AsyncEntity:
    """A handle to one entity. Its methods raise ``PindbError``."""

    def __init__(self, client: "AsyncClient", target: Target) -> None:
        self._client = client
        self._target = target

    def with_max_staleness(self, seconds: float) -> "AsyncEntity":
        """Return a handle whose read-only requests may miss what other clients wrote within ``seconds``.

        A host in this client's site answers them. They include every commit that this client has seen.
        """
        return AsyncEntity(self._client, self._target.with_max_staleness(seconds))

    def with_min_sequence(self, sequence: int) -> "AsyncEntity":
        """Return a handle whose stale reads also include the commit ``sequence``."""
        return AsyncEntity(self._client, self._target.with_min_sequence(sequence))

    async def call(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which is applied at most once however many attempts it takes."""
        return (await self.call_with_options(method, arguments, DEFAULT_OPTIONS)).result

    async def read(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which fails with ``forbidden`` if it tries to write. A retry runs it again."""
        return (await self.call_with_options(method, arguments, READ_ONLY)).result

    async def call_with_options(
        self, method: str, arguments: Sequence[Any], options: RequestOptions
    ) -> CallResponse:
        return await self._client._send_request(build_call_request(self._target, method, arguments, options))

    async def execute_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements``, each SQL text or a pair of text and parameters, as one transaction."""
        return (await self.execute_sql_with_options(statements, DEFAULT_OPTIONS)).results

    async def query_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements`` that do not write, as ``read`` does for a method."""
        return (await self.execute_sql_with_options(statements, READ_ONLY)).results

    async def execute_sql_with_options(
        self, statements: Sequence[Statement], options: RequestOptions
    ) -> SqlResponse:
        return await self._client._send_request(build_sql_request(self._target, statements, options))

    async def get_location(self) -> Location:
        return await self._client._send_request(build_location_request(self._target))


class AsyncClient(BaseClient):
    """A client that the tasks of one event loop can share."""

    def _initialize_state(self) -> None:
        self._transport: Transport | None = None

    def get_entity(self, class_name: str, name: str) -> AsyncEntity:
        """Return a handle without contacting the cluster."""
        return AsyncEntity(self, create_entity_target(class_name, name, self._sequences))

    async def list_entities(
        self, class_name: str | None = None, *, prefix: str | None = None
    ) -> AsyncIterator[ListedEntity]:
        """Yield the entities in order of class, then name."""
        cursor = None
        while True:
            entities, cursor = await self._send_request(build_list_request(class_name, prefix, cursor))
            for entity in entities:
                yield entity
            if cursor is None:
                return

    def query_entities(self, query: EntityQuery) -> AsyncGenerator[QueryPage, None]:
        """Run a statement on every entity of a class, and yield pages, which may have no rows.

        Closing the generator cancels the query. After an error, the rows that were yielded are incomplete.
        """
        if self._is_closed:
            raise RuntimeError(CLIENT_CLOSED_MESSAGE)
        return query_entities_async(self._config, query)

    async def read_changes(self, query: ChangeQuery) -> ChangePage:
        """Read one page of the change feed."""
        return await self._send_request(build_changes_request(query))

    async def follow_changes(self, query: ChangeQuery) -> AsyncIterator[ChangePage]:
        """Yield consecutive pages without end: one a second, possibly empty, at the end of the archive."""
        state = FollowerState(query)
        while True:
            try:
                page = await self.read_changes(state.query)
            except PindbError as error:
                state.record_error(error)
                continue
            yield page
            state.record_page(page)
            if not page.has_more:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def aclose(self) -> None:
        self._is_closed = True
        if self._transport and self._transport.network.loop is asyncio.get_running_loop():
            await self._transport.aclose()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_exception_info: object) -> None:
        await self.aclose()

    async def _send_request(self, request: Request[Result]) -> Result:
        if self._is_closed:
            raise RuntimeError(CLIENT_CLOSED_MESSAGE)
        loop, transport = asyncio.get_running_loop(), self._transport
        if transport is None or transport.network.loop is not loop:
            transport = self._transport = Transport(self._config)
        future: asyncio.Future[bytes | PindbError] = loop.create_future()
        transport.start_delivery(request, lambda result: None if future.done() else future.set_result(result))
        try:
            return request.decode_result(await future)
        except asyncio.CancelledError:
            transport.cancel_delivery(request)
            raise
