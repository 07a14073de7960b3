"""The Python client for pindb."""

from ._async_client import AsyncClient, AsyncEntity
from ._changes import Change, ChangePage, ChangeQuery
from ._client import Client, Entity
from ._errors import ErrorKind, Outcome, PindbError
from ._listing import ListedEntity
from ._query import EntityQuery, QueryPage
from ._requests import (
    CallResponse,
    Location,
    RequestOptions,
    SqlResponse,
    SqlValue,
    Statement,
    StatementResult,
)

__all__ = [
    "AsyncClient",
    "AsyncEntity",
    "CallResponse",
    "Change",
    "ChangePage",
    "ChangeQuery",
    "Client",
    "Entity",
    "EntityQuery",
    "ErrorKind",
    "ListedEntity",
    "Location",
    "Outcome",
    "PindbError",
    "QueryPage",
    "RequestOptions",
    "SqlResponse",
    "SqlValue",
    "Statement",
    "StatementResult",
]
