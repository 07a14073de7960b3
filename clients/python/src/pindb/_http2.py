"""An HTTP/2 client connection (RFC 9113). journal/script-clients.md says why it does not use a library."""

import asyncio
import math
import struct
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, cast

import hpack
import httpx

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    MAX_HANDSHAKE_STEP_SECONDS,
    ConnectionListener,
    Header,
    Response,
    ResultHandler,
)
from ._errors import create_connection_error
from ._hpack import HeaderDecoder, HeaderEncoder
from ._requests import Request
from ._stream_queue import FairQueue

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
# The payload length and the type, the flags, and the stream identifier.
_FRAME_HEADER = struct.Struct("!IBI")
_SETTING = struct.Struct("!HI")
_UINT32 = struct.Struct("!I")
# Frame types.
_DATA, _HEADERS, _RST_STREAM, _SETTINGS = 0, 1, 3, 4
_PING, _GOAWAY, _WINDOW_UPDATE, _CONTINUATION = 6, 7, 8, 9
# Flags.
_END_STREAM, _ACK, _END_HEADERS, _PADDED, _PRIORITY = 1, 1, 4, 8, 32
# Settings.
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE = 1, 2, 3, 4
# Error codes.
_CANCEL = 8

_MAX_PAYLOAD_BYTES = 16_384
_MAX_HEADER_BLOCK_BYTES = 2**18
_DEFAULT_WINDOW_BYTES = 65_535
_MAX_WINDOW_BYTES = _MAX_STREAM_ID = 2**31 - 1
_PING_DELAY_SECONDS = 0.1
_PING_TIMEOUT_SECONDS = 0.15
# A connection that stays silent this long is replaced, since a firewall may have dropped it.
_MAX_SILENCE_SECONDS = 2
_IDLE_TIMEOUT_SECONDS = 10
# For this long, a prompt answer to a ping shows that the server's output is not queued.
_PROMPT_ANSWER_LIFETIME_SECONDS = 1
_BACKLOG_PAYLOAD = b"backlog?"


@dataclass(slots=True, eq=False)
class _Stream:
    id: int
    entity_path: str
    handle_result: ResultHandler
    record_progress: Callable[[int], None]
    unsent_body: memoryview
    chunks: list[bytes]
    # The stream's send window, less the server's initial window size.
    window_offset: int = 0
    response: Response | None = None


class Http2Connection(asyncio.Protocol):
    """``closed`` resolves when the socket closes, to whether the server rejected HTTP/2."""

    _socket: asyncio.Transport

    def __init__(self, url: str, listener: ConnectionListener) -> None:
        self._loop = asyncio.get_running_loop()
        # This applies if the server states no limit.
        self.stream_limit = 4096
        self.default_max_concurrent_attempts = math.inf
        self.upload_ping_time = math.inf
        self.received_bytes = 0
        self.answered_send_time = -math.inf
        self.closed: asyncio.Future[bool] = self._loop.create_future()
        self._url = url
        self._listener = listener
        self._encoder = HeaderEncoder(httpx.URL(url))
        self._decoder = HeaderDecoder()
        self._state: Literal["awaiting_settings", "open", "draining", "closed"] = "awaiting_settings"
        self._streams: dict[int, _Stream] = {}
        # The streams whose body waits for a flow control window, by entity.
        self._blocked_streams: FairQueue[_Stream] = FairQueue()
        self._next_stream_id = 1
        self._send_window = self._initial_stream_window = _DEFAULT_WINDOW_BYTES
        self._unacknowledged_bytes = 0
        self._backlog_ping_time: float | None = None
        self._prompt_answer_time = self._delayed_ping_time = -math.inf
        self._output: list[bytes | memoryview] = []
        self._unparsed_bytes = self._header_block = b""
        self._header_flags = 0
        self._preface_time = self._round_trip_seconds = 0.0
        # When bytes last arrived, or a request ended an idle period.
        self._activity_time = 0.0
        self._liveness: Literal["idle", "responsive", "pinged", "silent"] = "idle"
        self._timer: asyncio.TimerHandle | None = None

    @property
    def _ping_timeout_seconds(self) -> float:
        return _PING_TIMEOUT_SECONDS + 2 * self._round_trip_seconds

    def send_request(
        self,
        request: Request[Any],
        headers: list[Header],
        handle_result: ResultHandler,
        record_progress: Callable[[int], None],
    ) -> Callable[[], object]:
        if not self._streams:
            self._activity_time = time.monotonic()
            if self._liveness == "idle":
                self._liveness = "responsive"
                self._schedule_check(_PING_DELAY_SECONDS)
        body = memoryview(request.body or b"")
        stream = _Stream(self._next_stream_id, request.target.path, handle_result, record_progress, body, [])
        self._streams[stream.id] = stream
        block = self._encoder.encode_request(request, headers)
        frame_type, flags = _HEADERS, 0 if request.body else _END_STREAM
        while len(block) > _MAX_PAYLOAD_BYTES:
            self._write_frame(frame_type, flags, stream.id, block[:_MAX_PAYLOAD_BYTES])
            frame_type, flags, block = _CONTINUATION, 0, block[_MAX_PAYLOAD_BYTES:]
        self._write_frame(frame_type, flags | _END_HEADERS, stream.id, block)
        self._send_body(stream)
        self._next_stream_id += 2
        if self._next_stream_id > _MAX_STREAM_ID:
            self.drain()
        return partial(self._remove_stream, stream, needs_reset=True)

    def send_upload_ping(self) -> None:
        self.upload_ping_time = time.monotonic()
        self._write_frame(_PING, 0, 0, bytes(8))

    def has_delayed_ping(self) -> bool:
        return time.monotonic() - self._delayed_ping_time < _MAX_SILENCE_SECONDS

    def probe_backlog(self) -> bool:
        now = time.monotonic()
        is_receiving = now - self._activity_time < _MAX_SILENCE_SECONDS
        if not is_receiving or now - self._prompt_answer_time < _PROMPT_ANSWER_LIFETIME_SECONDS:
            return False
        if self._backlog_ping_time is None:
            self._backlog_ping_time = now
            self._write_frame(_PING, 0, 0, _BACKLOG_PAYLOAD)
        return True

    def record_timeout(self) -> None:
        """Do nothing, because pings show whether the server is silent."""

    def close(self, *, is_rejected: bool = False) -> None:
        if self._state != "closed":
            self._state = "closed"
            self._socket.abort()
        if self._timer:
            self._timer.cancel()
        if not self.closed.done():
            self.closed.set_result(is_rejected)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        tls = transport.get_extra_info("ssl_object")
        if tls and tls.selected_alpn_protocol() != "h2":
            self._loop.call_soon(partial(self.close, is_rejected=True))
            return
        self._preface_time = time.monotonic()
        settings = _SETTING.pack(_ENABLE_PUSH, 0) + _SETTING.pack(_INITIAL_WINDOW_SIZE, _MAX_WINDOW_BYTES)
        self._write_frame(_SETTINGS, 0, 0, settings)
        self._output.insert(0, _PREFACE)
        self._grow_receive_window(_MAX_WINDOW_BYTES - _DEFAULT_WINDOW_BYTES)
        self._schedule_check(CONNECT_TIMEOUT_SECONDS)

    def connection_lost(self, cause: Exception | None) -> None:
        state = self._state
        self.close(is_rejected=state == "awaiting_settings")
        if state in ("open", "draining"):
            cause = cause or ConnectionError("the server closed the connection")
            self._listener.handle_close(cause if self._streams else None)
            for stream in list(self._streams.values()):
                self._fail_stream(stream, cause, is_refused=False)

    def data_received(self, data: bytes) -> None:
        self._activity_time = time.monotonic()
        self.upload_ping_time = math.inf
        self.received_bytes += len(data)
        if self._activity_time - (self._backlog_ping_time or math.inf) > self._ping_timeout_seconds:
            self._delayed_ping_time = self._activity_time
        if self._liveness in ("pinged", "silent"):
            self._liveness = "responsive"
            self._schedule_check(_PING_DELAY_SECONDS)
            self._listener.handle_ready(self)
        data, offset = self._unparsed_bytes + data, 0
        try:
            while (start := offset + _FRAME_HEADER.size) <= len(data):
                length_and_type, flags, stream_id = _FRAME_HEADER.unpack_from(data, offset)
                if (length := length_and_type >> 8) > _MAX_PAYLOAD_BYTES:
                    raise ValueError(f"an HTTP/2 frame has {length} bytes")
                if start + length > len(data):
                    break
                offset = start + length
                self._handle_frame(
                    length_and_type & 255, flags, stream_id & _MAX_STREAM_ID, data[start:offset]
                )
        except (ValueError, IndexError, struct.error, hpack.HPACKError) as error:
            self.connection_lost(error)
        self._unparsed_bytes = data[offset:]

    def _write_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes | memoryview) -> None:
        """The frames of one event loop iteration share one write."""
        if not self._output:
            self._loop.call_soon(self._flush_output)
        self._output += _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id), payload

    def _flush_output(self) -> None:
        if self._output and self._state != "closed":
            self._socket.write(b"".join(self._output))
        self._output.clear()

    def _grow_receive_window(self, byte_count: int) -> None:
        self._write_frame(_WINDOW_UPDATE, 0, 0, _UINT32.pack(byte_count))
        self._unacknowledged_bytes = 0

    def _send_body(self, stream: _Stream) -> None:
        while body := stream.unsent_body:
            stream_window = self._initial_stream_window + stream.window_offset
            length = min(len(body), _MAX_PAYLOAD_BYTES, self._send_window, stream_window)
            if length <= 0:
                self._blocked_streams.add_item(stream.entity_path, stream)
                return
            self._write_frame(_DATA, _END_STREAM if length == len(body) else 0, stream.id, body[:length])
            stream.unsent_body = body[length:]
            stream.window_offset -= length
            self._send_window -= length

    def _resume_blocked_streams(self) -> None:
        """Entities take turns, so that neither a large body nor a backlog starves the others."""
        queues = self._blocked_streams.queues
        # A stream that blocks again moves to the end of its entity's queue, and gets no further turn here.
        turns = deque((entity_path, len(queue)) for entity_path, queue in queues.items())
        while turns and self._send_window > 0:
            entity_path, stream_count = turns.popleft()
            self._send_body(self._blocked_streams.pop_item(entity_path))
            if stream_count > 1:
                turns.append((entity_path, stream_count - 1))

    def _handle_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        stream = self._streams.get(stream_id)
        is_padded = flags & _PADDED and frame_type in (_DATA, _HEADERS)
        content = payload[1 : len(payload) - payload[0]] if is_padded else payload
        if frame_type == _DATA:
            self._unacknowledged_bytes += len(payload)
            if self._unacknowledged_bytes > _MAX_WINDOW_BYTES // 4:
                self._grow_receive_window(self._unacknowledged_bytes)
            if stream:
                stream.chunks.append(content)
                if flags & _END_STREAM:
                    self._complete_stream(stream)
                else:
                    stream.record_progress(len(content))
        elif frame_type == _HEADERS:
            self._header_flags = flags
            self._handle_headers(stream, flags, content[5:] if flags & _PRIORITY else content)
        elif frame_type == _CONTINUATION:
            self._handle_headers(stream, flags, payload)
        elif frame_type == _RST_STREAM and stream:
            [code] = _UINT32.unpack(payload)
            cause = ConnectionError(f"the server reset the stream with code {code}")
            # HAProxy also sends REFUSED_STREAM for a request that it has forwarded.
            self._fail_stream(stream, cause, is_refused=False)
        elif frame_type == _SETTINGS and not flags & _ACK:
            self._handle_settings(payload)
        elif frame_type == _PING and not flags & _ACK:
            self._write_frame(_PING, _ACK, 0, payload)
        elif frame_type == _PING and payload == _BACKLOG_PAYLOAD and self._backlog_ping_time is not None:
            if self._activity_time - self._backlog_ping_time < self._ping_timeout_seconds:
                self._prompt_answer_time = self._activity_time
            self._backlog_ping_time = None
        elif frame_type == _GOAWAY:
            self._handle_goaway(*struct.unpack_from("!II", payload))
        elif frame_type == _WINDOW_UPDATE:
            increment = _UINT32.unpack(payload)[0] & _MAX_WINDOW_BYTES
            if stream_id == 0:
                self._send_window += increment
            elif stream:
                stream.window_offset += increment
            self._resume_blocked_streams()

    def _handle_headers(self, stream: _Stream | None, flags: int, fragment: bytes) -> None:
        self._header_block += fragment
        if len(self._header_block) > _MAX_HEADER_BLOCK_BYTES:
            raise ValueError(f"a header block has {len(self._header_block)} bytes")
        if not flags & _END_HEADERS:
            return
        # The block of a cancelled stream also changes the dynamic table.
        headers = self._decoder.decode_block(self._header_block)
        self._header_block = b""
        if stream:
            # Informational responses and trailers are ignored.
            if (status := int(headers.get(":status", 0))) >= 200:
                stream.response = Response(status, headers, b"")
            if self._header_flags & _END_STREAM:
                self._complete_stream(stream)

    def _handle_settings(self, payload: bytes) -> None:
        for identifier, value in _SETTING.iter_unpack(payload):
            if identifier == _HEADER_TABLE_SIZE:
                self._encoder.limit_table_size(value)
            elif identifier == _MAX_CONCURRENT_STREAMS:
                self.stream_limit = value
            elif identifier == _INITIAL_WINDOW_SIZE:
                self._initial_stream_window = value
        self._write_frame(_SETTINGS, _ACK, 0, b"")
        self._resume_blocked_streams()
        if self._state == "awaiting_settings":
            self._state = "open"
            self._round_trip_seconds = min(time.monotonic() - self._preface_time, MAX_HANDSHAKE_STEP_SECONDS)
        self._listener.handle_ready(self)

    def _handle_goaway(self, last_stream_id: int, code: int) -> None:
        self.drain()
        cause = ConnectionError(f"the server sent GOAWAY with code {code}")
        for stream in list(self._streams.values()):
            if stream.id > last_stream_id & _MAX_STREAM_ID:
                self._fail_stream(stream, cause, is_refused=True)

    def _complete_stream(self, stream: _Stream) -> None:
        if not stream.response:
            raise ValueError("a response has no status")
        self._remove_stream(stream, needs_reset=bool(stream.unsent_body))
        stream.response.body = b"".join(stream.chunks)
        length, expected_length = len(stream.response.body), stream.response.headers.get("content-length", "")
        if expected_length.isdecimal() and int(expected_length) != length:
            cause = ConnectionError(f"the response has {length} bytes, but content-length {expected_length}")
            stream.handle_result(create_connection_error(self._url, cause, is_sent=True))
        else:
            stream.handle_result(stream.response)

    def _fail_stream(self, stream: _Stream, cause: Exception, *, is_refused: bool) -> None:
        self._remove_stream(stream, needs_reset=False)
        is_sent = not is_refused or stream.response is not None
        stream.handle_result(create_connection_error(self._url, cause, is_sent=is_sent))

    def _remove_stream(self, stream: _Stream, *, needs_reset: bool) -> None:
        if self._streams.pop(stream.id, None) and needs_reset:
            self._write_frame(_RST_STREAM, 0, stream.id, _UINT32.pack(_CANCEL))
        self._blocked_streams.remove_item(stream.entity_path, stream)
        if self._state == "draining" and not self._streams:
            self.close()

    def _schedule_check(self, delay_seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(delay_seconds, self._check_after_poll)

    def _check_after_poll(self) -> None:
        """Read the socket first, so that a blocked event loop does not make the server silent."""
        self._timer = self._loop.call_later(0, self._check_liveness)

    def _check_liveness(self) -> None:
        quiet_seconds = time.monotonic() - self._activity_time
        if self._state == "awaiting_settings":
            self.close()
            self._listener.handle_close(TimeoutError(f"the handshake took over {CONNECT_TIMEOUT_SECONDS} s"))
        elif self._liveness == "silent" or (not self._streams and quiet_seconds >= _IDLE_TIMEOUT_SECONDS):
            self.drain()
        elif self._liveness == "pinged":
            self._liveness = "silent"
            self._schedule_check(_MAX_SILENCE_SECONDS)
            self._listener.handle_silence()
        elif not self._streams:
            self._liveness = "idle"
            self._schedule_check(_IDLE_TIMEOUT_SECONDS - quiet_seconds)
        elif quiet_seconds < _PING_DELAY_SECONDS:
            self._schedule_check(_PING_DELAY_SECONDS - quiet_seconds)
        else:
            self._liveness = "pinged"
            self._write_frame(_PING, 0, 0, bytes(8))
            self._flush_output()
            self._schedule_check(self._ping_timeout_seconds)

    def drain(self) -> None:
        """Accept no more requests, and close the socket when the open streams have ended."""
        if self._state == "open":
            self._state = "draining"
            self._listener.handle_close(None)
            if not self._streams:
                self.close()
