"""The API's requests and responses. In their JSON a blob is {"$base64": "..."}."""

import base64
import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar
from urllib.parse import quote

from ._errors import PindbError, create_invalid_request_error

SqlValue = int | float | str | bytes | None
Statement = str | tuple[str, Sequence[SqlValue]]
Result = TypeVar("Result")


@dataclass(frozen=True, kw_only=True)
class RequestOptions:
    """The options of one request.

    Attributes:
        idempotency_key: The key that every attempt carries. The default is a new one.
        is_read_only: Makes the server refuse any effect. The request then needs no key and no commit.
        is_quorum_read: Confirms a read with the relays instead of the owner's lease.
        timeout_seconds: Overrides the client's.
    """

    idempotency_key: str | None = None
    is_read_only: bool = False
    is_quorum_read: bool = False
    timeout_seconds: float | None = None


READ_ONLY = RequestOptions(is_read_only=True)


@dataclass(frozen=True)
class CallResponse:
    result: Any
    sequence: int


@dataclass(frozen=True)
class StatementResult:
    columns: list[str]
    rows: list[list[SqlValue]]
    rows_affected: int


@dataclass(frozen=True)
class SqlResponse:
    results: list[StatementResult]
    sequence: int


@dataclass(frozen=True)
class Location:
    owner: str
    url: str
    epoch: int
    relays: list[str]


@dataclass(frozen=True)
class Request(Generic[Result]):
    """A POST with ``body``, or a GET without one."""

    entity_path: str
    suffix: str
    body: bytes | None
    options: RequestOptions
    convert_response: Callable[[Any], Result]

    def decode_response(self, content: bytes) -> Result:
        try:
            return self.convert_response(json.loads(content, object_hook=_decode_blob))
        except (KeyError, TypeError, ValueError) as error:
            message = f"cannot decode the response: {error!r}"
            raise PindbError("internal", "invalid_response", message, "unknown") from error


def _decode_blob(value: dict[str, Any]) -> Any:
    is_blob = len(value) == 1 and isinstance(value.get("$base64"), str)
    return base64.b64decode(value["$base64"], validate=True) if is_blob else value


def _encode_blob(value: object) -> dict[str, str]:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"JSON cannot represent a {type(value).__name__}")
    return {"$base64": base64.b64encode(value).decode()}


def _encode_parameter(value: SqlValue) -> object:
    return {"$float": json.dumps(value)} if isinstance(value, float) and math.isinf(value) else value


def _decode_rows(rows: list[list[Any]]) -> list[list[SqlValue]]:
    return [[float(value["$float"]) if isinstance(value, dict) else value for value in row] for row in rows]


def _encode_json(value: object) -> bytes:
    try:
        return json.dumps(value, default=_encode_blob, allow_nan=False, ensure_ascii=False).encode()
    except (TypeError, ValueError) as error:
        raise create_invalid_request_error(f"cannot encode the request: {error}") from error


def _encode_path_segment(text: str) -> str:
    """URL parsers remove the segments "." and "..", so those are refused."""
    if text in ("", ".", ".."):
        raise create_invalid_request_error(f"{text!r} cannot be a class, entity or method name")
    return quote(text, safe="")


def format_entity_path(class_name: str, name: str) -> str:
    return f"/v1/entities/{_encode_path_segment(class_name)}/{_encode_path_segment(name)}"


def build_call_request(
    entity_path: str, method: str, arguments: Sequence[Any], options: RequestOptions
) -> Request[CallResponse]:
    def convert_response(body: Any) -> CallResponse:
        return CallResponse(body["result"], body["sequence"])

    suffix = f"call/{_encode_path_segment(method)}"
    return Request(entity_path, suffix, _encode_json(arguments), options, convert_response)


def build_sql_request(
    entity_path: str, statements: Sequence[Statement], options: RequestOptions
) -> Request[SqlResponse]:
    def convert_response(body: Any) -> SqlResponse:
        results = [
            StatementResult(item["columns"], _decode_rows(item["rows"]), item["rows_affected"])
            for item in body["results"]
        ]
        return SqlResponse(results, body["sequence"])

    pairs = [(statement, ()) if isinstance(statement, str) else statement for statement in statements]
    encoded = [{"sql": sql, "params": list(map(_encode_parameter, params))} for sql, params in pairs]
    content = _encode_json({"statements": encoded})
    suffix = "query" if options.is_read_only else "sql"
    return Request(entity_path, suffix, content, options, convert_response)


def build_location_request(entity_path: str) -> Request[Location]:
    def convert_response(body: Any) -> Location:
        return Location(body["owner"], body["url"], body["epoch"], body["relays"])

    return Request(entity_path, "location", None, READ_ONLY, convert_response)
