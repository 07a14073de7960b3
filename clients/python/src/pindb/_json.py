"""The API's JSON, in which a blob is {"$base64": "..."} and a non-finite number is {"$float": "..."}."""

import base64
import json
import re
from contextlib import suppress
from decimal import Decimal
from typing import Any

from ._errors import create_invalid_request_error

_STRING_OR_CONSTANT = re.compile(r'("[^"\\]*(?:\\.[^"\\]*)*")|-?Infinity|NaN')


def _decode_object(value: dict[str, Any]) -> Any:
    """An object that only resembles a blob or a number stays a dict."""
    if len(value) == 1:
        if value.get("$float") in ("Infinity", "-Infinity", "NaN"):
            return float(value["$float"])
        if isinstance(value.get("$base64"), str):
            with suppress(ValueError):
                return base64.b64decode(value["$base64"], validate=True)
    return value


def _encode_blob(value: object) -> dict[str, str]:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"JSON cannot represent a {type(value).__name__}")
    return {"$base64": base64.b64encode(value).decode()}


_DECODER = json.JSONDecoder(object_hook=_decode_object)
# int() refuses a text of more than sys.get_int_max_str_digits() digits, but accepts any Decimal.
_LONG_INTEGER_DECODER = json.JSONDecoder(
    object_hook=_decode_object, parse_int=lambda text: int(Decimal(text))
)
_ENCODER = json.JSONEncoder(default=_encode_blob, ensure_ascii=False)


def decode_json(text: str) -> Any:
    try:
        return _DECODER.decode(text)
    except ValueError:
        return _LONG_INTEGER_DECODER.decode(text)


def encode_json(value: object) -> bytes:
    try:
        text = _ENCODER.encode(value)
        # The encoder has no hook for floats, and writes the non-finite ones as bare words.
        if "Infinity" in text or "NaN" in text:
            text = _STRING_OR_CONSTANT.sub(lambda match: match[1] or json.dumps({"$float": match[0]}), text)
        return text.encode()
    except (TypeError, ValueError) as error:
        raise create_invalid_request_error(f"cannot encode the request: {error}") from error
