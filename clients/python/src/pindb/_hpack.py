"""HPACK (RFC 7541) for the few headers that requests and responses have."""

from collections import deque
from functools import lru_cache
from typing import Any

import httpx
from hpack.hpack import decode_integer, encode_integer
from hpack.huffman_table import decode_huffman
from hpack.table import HeaderTable

from ._connection import Header
from ._requests import Request

_DEFAULT_TABLE_BYTES = 4096
_ENTRY_OVERHEAD_BYTES = 32
_STATIC_TABLE = [(name.decode(), value.decode()) for name, value in HeaderTable.STATIC_TABLE]
_STATIC_ENTRY_COUNT = len(_STATIC_TABLE)
# The response headers that the client reads.
_DECODED_HEADERS = {":status", "pindb-owner-url", "content-length", "retry-after"}

# These refer to the static table. A name is followed by a value that is not indexed.
_METHOD_GET = b"\x82"
_METHOD_POST = b"\x83"
_SCHEMES = {"http": b"\x86", "https": b"\x87"}
_PATH_NAME = b"\x04"
_CONTENT_LENGTH_NAME = b"\x0f\x0d"
_NEVER_INDEXED_KEY_NAME = b"\x10\x0fidempotency-key"
_ZERO_TABLE_SIZE_UPDATE = b"\x20"


@lru_cache(1024)
def _encode_integer(value: int, flag: int) -> bytes:
    """Encode an integer with a 7-bit prefix."""
    encoded = encode_integer(value, 7)
    encoded[0] |= flag
    return bytes(encoded)


def _encode_string(text: str) -> bytes:
    return _encode_integer(len(text), 0) + text.encode("ascii")


class HeaderEncoder:
    """Indexes repeating headers until the dynamic table is full, so it never evicts an entry."""

    def __init__(self, url: httpx.URL) -> None:
        self._scheme = _SCHEMES[url.scheme]
        self._authority = (":authority", url.netloc.decode())
        self._path_prefix = url.raw_path.decode().rstrip("/")
        # The insertion order of the dynamic table's entries.
        self._positions: dict[Header, int] = {}
        self._free_bytes = _DEFAULT_TABLE_BYTES
        self._size_update = b""

    def limit_table_size(self, max_bytes: int) -> None:
        """Apply the server's limit. A limit below the default disables the dynamic table."""
        if max_bytes < _DEFAULT_TABLE_BYTES:
            self._positions.clear()
            self._free_bytes = 0
            self._size_update = _ZERO_TABLE_SIZE_UPDATE

    def encode_request(self, request: Request[Any], headers: list[Header]) -> bytes:
        method = _METHOD_POST if request.body else _METHOD_GET
        path = _encode_string(self._path_prefix + request.path)
        parts = [self._size_update, method, self._scheme, _PATH_NAME, path]
        self._size_update = b""
        parts += [self._encode_header(header) for header in (self._authority, *headers)]
        if request.body:
            parts += _CONTENT_LENGTH_NAME, _encode_string(str(len(request.body)))
        if request.idempotency_key:
            parts += _NEVER_INDEXED_KEY_NAME, _encode_string(request.idempotency_key)
        return b"".join(parts)

    def _encode_header(self, header: Header) -> bytes:
        if (position := self._positions.get(header)) is not None:
            return _encode_integer(_STATIC_ENTRY_COUNT + len(self._positions) - position, 128)
        name, value = header
        literal = _encode_string(name) + _encode_string(value)
        entry_bytes = len(name) + len(value) + _ENTRY_OVERHEAD_BYTES
        if entry_bytes > self._free_bytes:
            return b"\x00" + literal
        self._free_bytes -= entry_bytes
        self._positions[header] = len(self._positions)
        return b"\x40" + literal


class HeaderDecoder:
    """Decodes only the values of ``_DECODED_HEADERS``.

    The sizes of other entries are then unknown, so it keeps as many entries as the dynamic table could hold.
    That is safe because indexes count from the newest entry.
    """

    def __init__(self) -> None:
        self._dynamic_table: deque[Header] = deque(maxlen=_DEFAULT_TABLE_BYTES // _ENTRY_OVERHEAD_BYTES)
        self._block = b""
        self._offset = 0

    def decode_block(self, block: bytes) -> dict[str, str]:
        """Raise ``IndexError`` or ``hpack.HPACKError`` if ``block`` is malformed."""
        headers = {}
        self._block, self._offset = block, 0
        while self._offset < len(block):
            first_byte = block[self._offset]
            if first_byte >> 5 == 1:
                # A dynamic table size update.
                self._read_integer(5)
                continue
            if first_byte & 128:
                name, value = self._get_entry(self._read_integer(7))
            else:
                is_indexed = first_byte & 64
                name_index = self._read_integer(6 if is_indexed else 4)
                name = self._get_entry(name_index)[0] if name_index else self._read_string(is_needed=True)
                value = self._read_string(is_needed=name in _DECODED_HEADERS)
                if is_indexed:
                    self._dynamic_table.appendleft((name, value))
            if name in _DECODED_HEADERS:
                headers[name] = value
        return headers

    def _get_entry(self, index: int) -> Header:
        if index == 0:
            raise IndexError("the HPACK index 0 is not in the table")
        dynamic_index = index - 1 - _STATIC_ENTRY_COUNT
        return _STATIC_TABLE[index - 1] if dynamic_index < 0 else self._dynamic_table[dynamic_index]

    def _read_integer(self, prefix_bits: int) -> int:
        prefix_mask, byte_count = (1 << prefix_bits) - 1, 1
        if (value := self._block[self._offset] & prefix_mask) == prefix_mask:
            value, byte_count = decode_integer(self._block[self._offset : self._offset + 6], prefix_bits)
        self._offset += byte_count
        return value

    def _read_string(self, *, is_needed: bool) -> str:
        """Without ``is_needed``, skip the string and return an empty one."""
        is_huffman_coded = self._block[self._offset] & 128
        length = self._read_integer(7)
        self._offset += length
        if self._offset > len(self._block):
            raise IndexError("an HPACK string is truncated")
        if not is_needed:
            return ""
        content = self._block[self._offset - length : self._offset]
        return (decode_huffman(content) if is_huffman_coded else content).decode("latin-1")
