"""The blocking client."""

import time
import weakref
from collections.abc import Generator, Iterator, Sequence
from typing import Any

from ._base_client import BaseClient
from ._changes import POLL_INTERVAL_SECONDS, ChangePage, ChangeQuery, FollowerState, build_changes_request
from ._errors import CLIENT_CLOSED_MESSAGE, PindbError
from ._event_loop import get_process_key
from ._listing import ListedEntity, build_list_request
from ._query import EntityQuery, QueryPage, query_entities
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
from ._transport_thread import TransportThread


class Entity:
    """A handle to one entity. Its methods raise ``PindbError``."""

    def __init__(self, client: "Client", target: Target) -> None:
        self._client = client
        self._target = target

    def with_max_staleness(self, seconds: float) -> "Entity":
        """Return a handle whose read-only requests may miss what other clients wrote within ``seconds``.

        A host in this client's site answers them. They include every commit that this client has seen.
        """
        return Entity(self._client, self._target.with_max_staleness(seconds))

    def with_min_sequence(self, sequence: int) -> "Entity":
        """Return a handle whose stale reads also include the commit ``sequence``."""
        return Entity(self._client, self._target.with_min_sequence(sequence))

    def call(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which is applied at most once however many attempts it takes."""
        return self.call_with_options(method, arguments, DEFAULT_OPTIONS).result

    def read(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which fails with ``forbidden`` if it tries to write. A retry runs it again."""
        return self.call_with_options(method, arguments, READ_ONLY).result

    def call_with_options(
        self, method: str, arguments: Sequence[Any], options: RequestOptions
    ) -> CallResponse:
        return self._client._send_request(build_call_request(self._target, method, arguments, options))

    def execute_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements``, each SQL text or a pair of text and parameters, as one transaction."""
        return self.execute_sql_with_options(statements, DEFAULT_OPTIONS).results

    def query_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements`` that do not write, as ``read`` does for a method."""
        return self.execute_sql_with_options(statements, READ_ONLY).results

    def execute_sql_with_options(
        self, statements: Sequence[Statement], options: RequestOptions
    ) -> SqlResponse:
        return self._client._send_request(build_sql_request(self._target, statements, options))

    def get_location(self) -> Location:
        return self._client._send_request(build_location_request(self._target))


class Client(BaseClient):
    """A client that threads can share."""

    def _initialize_state(self) -> None:
        # Each process starts its own thread at its first request, so a client survives a fork.
        self._threads_by_process: dict[tuple[int, int], TransportThread] = {}

    def get_entity(self, class_name: str, name: str) -> Entity:
        """Return a handle without contacting the cluster."""
        return Entity(self, create_entity_target(class_name, name, self._sequences))

    def list_entities(
        self, class_name: str | None = None, *, prefix: str | None = None
    ) -> Iterator[ListedEntity]:
        """Yield the entities in order of class, then name."""
        cursor = None
        while True:
            entities, cursor = self._send_request(build_list_request(class_name, prefix, cursor))
            yield from entities
            if cursor is None:
                return

    def query_entities(self, query: EntityQuery) -> Generator[QueryPage, None, None]:
        """Run a statement on every entity of a class, and yield pages, which may have no rows.

        Closing the generator cancels the query. After an error, the rows that were yielded are incomplete.
        """
        if self._is_closed:
            raise RuntimeError(CLIENT_CLOSED_MESSAGE)
        return query_entities(self._config, query)

    def read_changes(self, query: ChangeQuery) -> ChangePage:
        """Read one page of the change feed."""
        return self._send_request(build_changes_request(query))

    def follow_changes(self, query: ChangeQuery) -> Iterator[ChangePage]:
        """Yield consecutive pages without end: one a second, possibly empty, at the end of the archive."""
        state = FollowerState(query)
        while True:
            try:
                page = self.read_changes(state.query)
            except PindbError as error:
                state.record_error(error)
                continue
            yield page
            state.record_page(page)
            if not page.has_more:
                time.sleep(POLL_INTERVAL_SECONDS)

    def close(self) -> None:
        self._is_closed = True
        if thread := self._threads_by_process.get(get_process_key()):
            thread.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self.close()

    def _send_request(self, request: Request[Result]) -> Result:
        if self._is_closed:
            raise RuntimeError(CLIENT_CLOSED_MESSAGE)
        thread = self._threads_by_process.get(get_process_key()) or self._start_thread()
        return request.decode_result(thread.deliver_request(request))

    def _start_thread(self) -> TransportThread:
        """Concurrent callers agree through ``setdefault``, because a fork could inherit a held lock."""
        new_thread = TransportThread(self._config)
        thread = self._threads_by_process.setdefault(get_process_key(), new_thread)
        if thread is new_thread:
            weakref.finalize(self, thread.request_stop).atexit = False
        else:
            new_thread.close()
        return thread
