"""The blocking client."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import httpx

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


class Entity:
    """A handle to one entity. Its methods raise ``PindbError``."""

    def __init__(self, http: httpx.Client, context: RetryContext, path: str) -> None:
        self._http = http
        self._context = context
        self._path = path

    def call(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which is applied at most once however many attempts it takes."""
        return self.call_with_options(method, arguments, RequestOptions()).result

    def read(self, method: str, *arguments: Any) -> Any:
        """Call ``method``, which fails with ``forbidden`` if it tries to write. A retry runs it again."""
        return self.call_with_options(method, arguments, READ_ONLY).result

    def call_with_options(
        self, method: str, arguments: Sequence[Any], options: RequestOptions
    ) -> CallResponse:
        return self._send_request(build_call_request(self._path, method, arguments, options))

    def execute_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements``, each SQL text or a pair of text and parameters, as one transaction."""
        return self.execute_sql_with_options(statements, RequestOptions()).results

    def query_sql(self, *statements: Statement) -> list[StatementResult]:
        """Run ``statements`` that do not write, as ``read`` does for a method."""
        return self.execute_sql_with_options(statements, READ_ONLY).results

    def execute_sql_with_options(
        self, statements: Sequence[Statement], options: RequestOptions
    ) -> SqlResponse:
        return self._send_request(build_sql_request(self._path, statements, options))

    def get_location(self) -> Location:
        return self._send_request(build_location_request(self._path))

    def _send_request(self, request: Request[Result]) -> Result:
        attempts = Attempts(self._context, request)
        while True:
            try:
                return attempts.handle_response(self._http.send(attempts.start_attempt()))
            except (PindbError, httpx.RequestError) as error:
                time.sleep(attempts.handle_failure(error))


class Client(BaseClient[httpx.Client]):
    """A client that threads can share."""

    _http_class = httpx.Client

    def get_entity(self, class_name: str, name: str) -> Entity:
        """Return a handle without contacting the cluster."""
        return Entity(self._http, self._context, format_entity_path(class_name, name))

    def read_changes(self, query: ChangeQuery) -> ChangePage:
        """Read one page of the change feed."""
        sender = Entity(self._http, self._context, "")
        return sender._send_request(build_changes_request(query))

    def follow_changes(self, query: ChangeQuery) -> Iterator[ChangePage]:
        """Yield consecutive pages without end: one a second, possibly empty, at the end of the archive."""
        while True:
            page = self.read_changes(query)
            yield page
            query = replace(query, cursor=page.cursor)
            if not page.has_more:
                time.sleep(POLL_INTERVAL_SECONDS)

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self.close()
