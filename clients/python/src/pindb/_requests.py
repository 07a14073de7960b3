"""The API's requests and responses."""

import json
import math
import os
import time
from base64 import urlsafe_b64encode
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Generic, TypeVar
from urllib.parse import quote

from xxhash import xxh3_64_intdigest

from ._errors import Outcome, PindbError, create_invalid_request_error, get_error_kind
from ._json import decode_json, encode_json
from ._sequence_cache import SequenceCache

SqlValue = int | float | str | bytes | None
Statement = str | tuple[str, Sequence[SqlValue] | Mapping[str, SqlValue]]
Result = TypeVar("Result")
# Valid names and keys need far less. A proxy may reset the stream of a longer head, which causes retries.
_MAX_HEAD_BYTES = 8192


@dataclass(frozen=True, kw_only=True)
class RequestOptions:
    """The options of one request.

    Attributes:
        idempotency_key: The key that every attempt carries. The default is a new one.
        is_read_only: Makes the server refuse any effect. The request then needs no key and no commit.
        is_quorum_read: Confirms a read with the relays, as by default, even if ``host.quorum_reads`` is off.
        timeout_seconds: Overrides the client's.
        traceparent: The W3C trace context of the caller's span, the parent of the cluster's spans.
    """

    idempotency_key: str | None = None
    is_read_only: bool = False
    is_quorum_read: bool = False
    timeout_seconds: float | None = None
    traceparent: str | None = None

    def __post_init__(self) -> None:
        if self.traceparent:
            check_header_value("traceparent", self.traceparent)
        if self.timeout_seconds is not None and math.isnan(self.timeout_seconds):
            raise create_invalid_request_error("timeout_seconds must not be NaN")


DEFAULT_OPTIONS = RequestOptions()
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


@dataclass(slots=True)
class Target:
    """An entity, or the cluster. Requests with the same ``path`` share a queue.

    Attributes:
        hash: Selects an entity's partition.
        site: The site of an entity's placement group, or None for the default group.
        batch_fields: The JSON fields that name an entity in a batch.
        sequences: The cache of an entity's client.
        max_staleness_ms: The bound for read-only requests, or 0 if they are linearizable.
        min_sequence: What stale reads include, whatever ``sequences`` has.
    """

    path: str
    hash: int = 0
    site: str | None = None
    batch_fields: str = ""
    sequences: SequenceCache | None = None
    max_staleness_ms: int = 0
    min_sequence: int = 0

    def with_max_staleness(self, seconds: float) -> "Target":
        if not seconds >= 0:
            raise create_invalid_request_error(f"the staleness must be at least 0 seconds, not {seconds}")
        return replace(self, max_staleness_ms=int(min(1000 * seconds, 2**32 - 1)))

    def with_min_sequence(self, sequence: int) -> "Target":
        if not isinstance(sequence, int) or sequence < 0:
            raise create_invalid_request_error(f"sequence must be an integer of at least 0, not {sequence!r}")
        return replace(self, min_sequence=sequence)

    def record_sequence(self, sequence: int) -> int:
        """Return ``sequence``."""
        if self.sequences:
            self.sequences.record_sequence(self.hash, sequence)
        return sequence


CLUSTER_TARGET = Target("/v1")


class Request(Generic[Result]):
    """A POST with ``body``, or a GET without one. It has a key or is read-only, so it is repeatable."""

    def __init__(
        self,
        target: Target,
        suffix: str,
        body: bytes | None,
        options: RequestOptions,
        convert_response: Callable[[Any], Result],
        batch_prefix: str = "",
    ) -> None:
        """For a call, ``batch_prefix`` is its JSON object in a batch up to the value of ``arguments``."""
        self.batch_prefix = batch_prefix
        self.target = target
        self.path = f"{target.path}/{suffix}"
        head_bytes = len(self.path) + len(options.idempotency_key or "") + len(options.traceparent or "")
        if head_bytes > _MAX_HEAD_BYTES and target is not CLUSTER_TARGET:
            raise create_invalid_request_error(
                f"the path, idempotency_key and traceparent have {head_bytes} bytes, "
                f"but at most {_MAX_HEAD_BYTES} are allowed"
            )
        self.body = body
        self.options = options
        self.idempotency_key = options.idempotency_key
        self._convert_response = convert_response
        # Both are 0 unless the request is a stale read.
        self.max_staleness_ms = self.min_sequence = 0
        is_read = body and options.is_read_only and not options.is_quorum_read
        if target.max_staleness_ms and target.sequences and is_read:
            self.max_staleness_ms = target.max_staleness_ms
            self.min_sequence = max(target.sequences.get_sequence(target.hash), target.min_sequence)
        if self.idempotency_key is not None:
            check_header_value("idempotency_key", self.idempotency_key)

    def generate_key(self, clock_offset_ms: int) -> None:
        """Give a write without a caller's key a new one, which carries its time."""
        if self.options.idempotency_key is None and not self.options.is_read_only:
            time_ms = time.time_ns() // 1_000_000 + clock_offset_ms
            self.idempotency_key = f"pindb:{time_ms:013}:{os.urandom(16).hex()}"

    def drop_refused_sequence(self, error: PindbError) -> bool:
        """Return whether the cluster lacks the cached sequence, as after its restore from a backup."""
        is_refused = error.code == "bad_request" and error.message.startswith("min_sequence")
        if not (is_refused and self.min_sequence > self.target.min_sequence and self.target.sequences):
            return False
        self.target.sequences.remove_sequence(self.target.hash)
        self.min_sequence = self.target.min_sequence
        return True

    def decode_result(self, result: bytes | PindbError) -> Result:
        """Decode the body of a successful response, or raise the request's final error."""
        if isinstance(result, bytes):
            try:
                return self._convert_response(decode_json(result.decode()))
            except (KeyError, RecursionError, TypeError, ValueError) as cause:
                message = f"cannot decode the response: {cause!r}"
                result = PindbError("internal", "invalid_response", message, "unknown")
                result.__cause__ = cause
        result.idempotency_key = self.idempotency_key
        raise result


def check_header_value(name: str, value: str) -> str:
    if not (value and value.isascii() and value.isprintable() and value == value.strip()):
        raise create_invalid_request_error(f"{name} must be printable ASCII without surrounding spaces")
    return value


def decode_error(status: int, retry_after: str, body: bytes) -> PindbError:
    """A body that pindb did not write, such as a proxy's, has an unknown outcome."""
    kind, text = get_error_kind(status), body.decode(errors="replace")
    try:
        fields = decode_json(text)["error"]
        outcome: Outcome = "not_applied" if fields["outcome"] == "not_applied" else "unknown"
        error = PindbError(kind, fields["code"], fields["message"], outcome)
        error.exception = fields.get("exception")
        error.cluster_time_ms = fields.get("cluster_time_ms")
        if (retry_after_ms := fields.get("retry_after_ms")) is not None:
            error.retry_after_seconds = retry_after_ms / 1000
    except (KeyError, RecursionError, TypeError, ValueError):
        error = PindbError(kind, "invalid_response", f"status {status}: {text[:200]}", "unknown")
    if error.retry_after_seconds is None and retry_after.isdecimal():
        error.retry_after_seconds = float(retry_after)
    return error


def _convert_to_list(name: str, values: Iterable[Any]) -> list[Any]:
    """Refuse the iterables whose items are not the values that the caller means, in their order."""
    if isinstance(values, str | bytes | bytearray | memoryview | Mapping | set | frozenset):
        raise create_invalid_request_error(f"{name} must be a list or a tuple, not {type(values).__name__}")
    return list(values)


def encode_statement(statement: Statement) -> dict[str, object]:
    sql, params = (statement, ()) if isinstance(statement, str) else statement
    encoded = dict(params) if isinstance(params, Mapping) else _convert_to_list("params", params)
    values = encoded.values() if isinstance(encoded, dict) else encoded
    if any(isinstance(value, float) and math.isnan(value) for value in values):
        raise create_invalid_request_error("SQLite cannot store NaN")
    return {"sql": sql, "params": encoded}


def _encode_path_segment(text: str) -> str:
    """URL parsers remove the segments "." and "..", so those are refused."""
    if text in ("", ".", ".."):
        raise create_invalid_request_error(f"{text!r} cannot be a class, entity or method name")
    return quote(text, safe="")


def _encode_name_segment(name: str) -> str:
    """Use base64url if a URL parser or a proxy that decodes the path could change ``name``."""
    if name in (".", "..") or any(character in name for character in "/\\%"):
        return f"~base64url/{urlsafe_b64encode(name.encode()).decode().rstrip('=')}"
    return f"/{_encode_path_segment(name)}"


def create_entity_target(class_name: str, name: str, sequences: SequenceCache) -> Target:
    path = f"/v1/entities/{_encode_path_segment(class_name)}{_encode_name_segment(name)}"
    parts = name.split(":", 2)
    site = parts[1] if len(parts) == 3 and parts[0] == "site" else None
    batch_fields = f'"class":{json.dumps(class_name)},"name":{json.dumps(name)}'
    return Target(path, xxh3_64_intdigest(f"{class_name}\0{name}".encode()), site, batch_fields, sequences)


def build_call_request(
    target: Target, method: str, arguments: Sequence[Any], options: RequestOptions
) -> Request[CallResponse]:
    def convert_response(body: Any) -> CallResponse:
        return CallResponse(body["result"], target.record_sequence(body["sequence"]))

    suffix = f"call/{_encode_path_segment(method)}"
    content = encode_json(_convert_to_list("arguments", arguments))
    batch_prefix = f'{{{target.batch_fields},"method":{json.dumps(method)},"arguments":'
    return Request(target, suffix, content, options, convert_response, batch_prefix)


def build_sql_request(
    target: Target, statements: Sequence[Statement], options: RequestOptions
) -> Request[SqlResponse]:
    def convert_response(body: Any) -> SqlResponse:
        results = [
            StatementResult(item["columns"], item["rows"], item["rows_affected"]) for item in body["results"]
        ]
        return SqlResponse(results, target.record_sequence(body["sequence"]))

    content = encode_json({"statements": list(map(encode_statement, statements))})
    suffix = "query" if options.is_read_only else "sql"
    return Request(target, suffix, content, options, convert_response)


def build_location_request(target: Target) -> Request[Location]:
    def convert_response(body: Any) -> Location:
        return Location(body["owner"], body["url"], body["epoch"], body["relays"])

    return Request(target, "location", None, READ_ONLY, convert_response)
