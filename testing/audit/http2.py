"""The part of RFC 9113 that the audit needs: small calls. Response headers are skipped, since the body has the outcome."""

import asyncio
import json
import struct
import time
from typing import cast

from record import OK, UNKNOWN, Event

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM = ACK = 1
END_HEADERS = 4
MAX_CONCURRENT_STREAMS = 3
FRAME_HEADER_BYTES = 9
MAX_BODY_BYTES = 1024


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def encode_headers(headers: dict[str, str]) -> bytes:
    """Encodes HPACK literals. Each name and value must be ASCII of less than 127 bytes."""
    return "".join(f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()).encode("ascii")


class Http2Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.unanswered_calls: dict[int, Event] = {}
        self.is_open = False
        self._buffer = bytearray()
        self._next_stream_id = 1
        self._max_stream_count = 100
        self._send_window = 65535

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport, self.is_open = cast(asyncio.Transport, transport), True
        self.transport.write(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(SETTINGS, 0, 0)
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        )

    def connection_lost(self, error: Exception | None) -> None:
        self.fail_calls("connection", repr(error))

    def fail_calls(self, code: str, message: str) -> None:
        self.is_open = False
        for event in self.unanswered_calls.values():
            event.end, event.code, event.message, event.result = time.monotonic(), code, message, None
        self.unanswered_calls.clear()

    def has_capacity(self) -> bool:
        has_stream = len(self.unanswered_calls) < self._max_stream_count
        return self.is_open and has_stream and self._send_window >= MAX_BODY_BYTES

    def send_call(self, event: Event, headers: dict[str, str]) -> None:
        """Sends `event.arguments`. `event.result` collects the response's body until that ends."""
        body, stream_id = json.dumps(event.arguments).encode(), self._next_stream_id
        self._next_stream_id += 2
        self._send_window -= len(body)
        self.unanswered_calls[stream_id] = event
        event.start, event.outcome, event.result = time.monotonic(), UNKNOWN, b""
        self.transport.write(
            encode_frame(HEADERS, END_HEADERS, stream_id, encode_headers(headers))
            + encode_frame(DATA, END_STREAM, stream_id, body)
        )

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        while len(self._buffer) >= (length := FRAME_HEADER_BYTES + int.from_bytes(self._buffer[:3], "big")):
            frame_type, flags, stream_id = struct.unpack_from(">BBI", self._buffer, 3)
            self._handle_frame(frame_type, flags, stream_id, bytes(self._buffer[FRAME_HEADER_BYTES:length]))
            del self._buffer[:length]

    def _handle_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        if frame_type == SETTINGS and not flags & ACK:
            settings = dict(struct.iter_unpack(">HI", payload))
            self._max_stream_count = settings.get(MAX_CONCURRENT_STREAMS, self._max_stream_count)
            self.transport.write(encode_frame(SETTINGS, ACK, 0))
        elif frame_type == PING and not flags & ACK:
            self.transport.write(encode_frame(PING, ACK, 0, payload))
        elif frame_type == WINDOW_UPDATE and not stream_id:
            self._send_window += int.from_bytes(payload, "big")
        elif frame_type == GOAWAY:
            self.is_open = False
        elif frame_type == RST_STREAM and (event := self.unanswered_calls.pop(stream_id, None)):
            event.end, event.code, event.message, event.result = time.monotonic(), "connection", "RST_STREAM", None
        elif frame_type == DATA and (event := self.unanswered_calls.get(stream_id)):
            event.result += payload
            if flags & END_STREAM:
                parse_body(self.unanswered_calls.pop(stream_id))


def parse_body(event: Event) -> None:
    body, event.result, event.end = event.result, None, time.monotonic()
    try:
        document = json.loads(body)
        if error := document.get("error"):
            event.outcome, event.code, event.message = error["outcome"], error["code"], error["message"][:300]
        else:
            event.rows, event.version = document["result"]["rows"], document["result"]["version"]
            event.outcome, event.sequence = OK, document["sequence"]
    except (ValueError, LookupError):
        event.code, event.message = "malformed_response", repr(body[:300])
