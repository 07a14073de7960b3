"""An HTTP/2 connection of the h2 library, and the pings that tell whether its server is silent."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, cast

import httpx
from h2 import events
from h2.config import H2Configuration
from h2.connection import ConnectionInputs, H2Connection, H2ConnectionStateMachine
from h2.errors import ErrorCodes
from h2.exceptions import H2Error
from h2.settings import SettingCodes, Settings
from hpack import NeverIndexedHeaderTuple

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    MAX_HANDSHAKE_STEP_SECONDS,
    ConnectionListener,
    HandshakeTimeoutError,
    HttpRequest,
    ResponseHandler,
)

# The flow control windows are large, so that a large response needs no extra round trip.
_STREAM_WINDOW_BYTES = 16 * 2**20
_CONNECTION_WINDOW_BYTES = 64 * 2**20
# h2 visits every open stream for each new one, so further requests use a further connection.
_MAX_STREAMS = 256
# A connection is replaced well before its stream identifiers run out at 2**31.
_MAX_STREAM_ID = 2**30
_PING_DELAY_SECONDS = 0.1
_PING_TIMEOUT_SECONDS = 0.15
# A connection that stays silent this long is replaced, since a firewall may have dropped it.
_MAX_SILENCE_SECONDS = 2
_IDLE_TIMEOUT_SECONDS = 10
# The client has checked its headers, and reads only a few of the server's.
_CONFIGURATION = H2Configuration(
    header_encoding="latin-1",
    validate_outbound_headers=False,
    normalize_outbound_headers=False,
    validate_inbound_headers=False,
    normalize_inbound_headers=False,
)


class _GracefulStateMachine(H2ConnectionStateMachine):
    def process_input(self, input_: ConnectionInputs) -> list[events.Event]:
        return [] if input_ is ConnectionInputs.RECV_GOAWAY else super().process_input(input_)


class _GracefulSession(H2Connection):
    """h2 takes any GOAWAY for the end, but a node that shuts down still answers the open streams."""

    def __init__(self) -> None:
        super().__init__(_CONFIGURATION)
        self.state_machine = _GracefulStateMachine()

    def clear_outbound_data_buffer(self) -> None:
        """Keep the frames that precede a GOAWAY."""


@dataclass(slots=True, eq=False)
class _Stream:
    id: int
    handler: ResponseHandler
    unsent_body: memoryview
    has_head: bool = False
    # According to Content-Length, which h2 does not check if the last frame has no data.
    missing_bytes: float = -math.inf


class Http2Connection(asyncio.Protocol):
    """``closed`` resolves when the socket closes, to whether the server rejected HTTP/2."""

    _socket: asyncio.Transport

    def __init__(self, url: str, listener: ConnectionListener) -> None:
        self._loop = asyncio.get_running_loop()
        self.stream_limit = 0
        self.default_max_concurrent_attempts = math.inf
        self.is_multiplexed = True
        self.closed: asyncio.Future[bool] = self._loop.create_future()
        parsed_url = httpx.URL(url)
        self._origin_headers = [(":scheme", parsed_url.scheme), (":authority", parsed_url.netloc.decode())]
        self._path_prefix = parsed_url.raw_path.decode().rstrip("/")
        self._listener = listener
        self._session = _GracefulSession()
        self._state: Literal["awaiting_settings", "open", "draining", "closed"] = "awaiting_settings"
        self._streams: dict[int, _Stream] = {}
        # The streams whose body waits for a flow control window, in the order of their turns.
        self._blocked_streams: dict[int, _Stream] = {}
        self._is_write_scheduled = False
        self._ping_timeout_seconds = _PING_TIMEOUT_SECONDS
        self._preface_time = 0.0
        # When bytes last arrived, or a request ended an idle period.
        self._activity_time = 0.0
        self._liveness: Literal["idle", "responsive", "pinged", "silent"] = "idle"
        self._timer: asyncio.TimerHandle | None = None

    def send_request(self, request: HttpRequest, handler: ResponseHandler) -> Callable[[], object]:
        if not self._streams:
            self._activity_time = time.monotonic()
            if self._liveness == "idle":
                self._liveness = "responsive"
                self._schedule_check(_PING_DELAY_SECONDS)
        body = memoryview(request.body or b"")
        stream = _Stream(self._session.get_next_available_stream_id(), handler, body)
        headers: list[Any] = [(":method", "POST" if body else "GET"), *self._origin_headers]
        headers.append((":path", self._path_prefix + request.path))
        # A key or a length is rarely repeated, so it must not evict useful entries from HPACK's table.
        for name, value in request.headers:
            headers.append(
                NeverIndexedHeaderTuple(name, value) if name == "idempotency-key" else (name, value)
            )
        if body:
            headers.append(NeverIndexedHeaderTuple("content-length", str(len(body))))
        self._streams[stream.id] = stream
        self._session.send_headers(stream.id, headers, end_stream=not body)
        self._send_body(stream)
        self._schedule_write()
        if stream.id > _MAX_STREAM_ID:
            self._retire()
        return partial(self._remove_stream, stream)

    def drain(self) -> None:
        if self._state == "open":
            self._state = "draining"
            if not self._streams:
                self.close()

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
        settings = {SettingCodes.ENABLE_PUSH: 0, SettingCodes.INITIAL_WINDOW_SIZE: _STREAM_WINDOW_BYTES}
        self._session.local_settings = Settings(client=True, initial_values=settings)
        self._session.initiate_connection()
        self._session.increment_flow_control_window(_CONNECTION_WINDOW_BYTES)
        self._schedule_write()
        self._schedule_check(CONNECT_TIMEOUT_SECONDS)

    def connection_lost(self, cause: Exception | None) -> None:
        state = self._state
        self.close(is_rejected=state == "awaiting_settings")
        if state in ("open", "draining"):
            cause = cause or ConnectionError("the server closed the connection")
            self._listener.handle_close(cause if self._streams else None)
            for stream in list(self._streams.values()):
                self._fail_stream(stream, cause, is_sent=True)

    def data_received(self, data: bytes) -> None:
        self._activity_time = time.monotonic()
        if self._liveness in ("pinged", "silent"):
            self._liveness = "responsive"
            self._schedule_check(_PING_DELAY_SECONDS)
            if self._state == "open":
                self._listener.handle_ready(self)
        try:
            # h2 would wait for the rest of the frame that an HTTP/1.1 response seems to start.
            if self._state == "awaiting_settings" and data.startswith(b"HTTP/"):
                raise ConnectionError("the server does not support HTTP/2")
            received_events = self._session.receive_data(data)
        except (ConnectionError, H2Error) as error:
            self.connection_lost(error)
            return
        for event in received_events:
            self._handle_event(event)
        self._resume_blocked_streams()
        self._write_output()

    def _handle_event(self, event: events.Event) -> None:
        stream = self._streams.get(getattr(event, "stream_id", 0))
        if isinstance(event, events.DataReceived):
            self._session.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            if stream:
                stream.missing_bytes -= len(event.data)
                stream.handler.handle_data(event.data)
        elif isinstance(event, events.ResponseReceived) and stream:
            headers = cast(dict[str, str], dict(event.headers))
            status, length = headers.get(":status", ""), headers.get("content-length", "")
            stream.has_head, stream.missing_bytes = True, int(length) if length.isdecimal() else -math.inf
            stream.handler.handle_head(int(status) if status.isdecimal() else 502, headers)
        elif isinstance(event, events.StreamEnded) and stream:
            if stream.missing_bytes > 0:
                cause = ConnectionError(
                    f"the response lacks {stream.missing_bytes} bytes of its content-length"
                )
                self._fail_stream(stream, cause, is_sent=True)
            else:
                self._remove_stream(stream)
                stream.handler.handle_end()
        elif isinstance(event, events.StreamReset) and stream:
            # HAProxy also sends REFUSED_STREAM for a request that it has forwarded.
            cause = ConnectionError(f"the server reset the stream with code {event.error_code}")
            self._fail_stream(stream, cause, is_sent=True)
        elif isinstance(event, events.RemoteSettingsChanged):
            self._handle_settings()
        elif isinstance(event, events.ConnectionTerminated):
            self._retire()
            cause = ConnectionError(f"the server sent GOAWAY with code {event.error_code}")
            for stream in list(self._streams.values()):
                if stream.id > (event.last_stream_id or 0):
                    self._fail_stream(stream, cause, is_sent=stream.has_head)

    def _handle_settings(self) -> None:
        self.stream_limit = min(self._session.remote_settings.max_concurrent_streams, _MAX_STREAMS)
        if self.stream_limit == 0:
            self._listener.handle_close(ConnectionError("the server allows no streams"))
            if not self._streams:
                self.close()
        elif self._state == "awaiting_settings":
            self._state = "open"
            self._ping_timeout_seconds += 2 * min(
                time.monotonic() - self._preface_time, MAX_HANDSHAKE_STEP_SECONDS
            )
        if self._state == "open":
            self._listener.handle_ready(self)

    def _send_body(self, stream: _Stream) -> None:
        while body := stream.unsent_body:
            window_bytes = self._session.local_flow_control_window(stream.id)
            if (length := min(len(body), window_bytes, self._session.max_outbound_frame_size)) <= 0:
                self._blocked_streams[stream.id] = stream
                return
            self._session.send_data(stream.id, body[:length], end_stream=length == len(body))
            stream.unsent_body = body[length:]
        stream.handler.handle_upload_end()

    def _resume_blocked_streams(self) -> None:
        """A stream that blocks again moves to the end, so that a large body does not starve the others."""
        for stream in list(self._blocked_streams.values()):
            if self._session.outbound_flow_control_window <= 0 or self._state == "closed":
                return
            self._send_body(self._blocked_streams.pop(stream.id))

    def _fail_stream(self, stream: _Stream, cause: Exception, *, is_sent: bool) -> None:
        self._remove_stream(stream)
        stream.handler.handle_failure(cause, is_sent=is_sent)

    def _remove_stream(self, stream: _Stream) -> None:
        """Reset ``stream`` unless both of its directions have ended."""
        self._streams.pop(stream.id, None)
        self._blocked_streams.pop(stream.id, None)
        if self._state == "draining" and not self._streams:
            self.close()
        elif self._state != "closed" and (state := self._session.streams.get(stream.id)) and not state.closed:
            self._session.reset_stream(stream.id, ErrorCodes.CANCEL)
            self._schedule_write()

    def _schedule_write(self) -> None:
        """The frames of one event loop iteration share one write."""
        if not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._loop.call_soon(self._write_output)

    def _write_output(self) -> None:
        self._is_write_scheduled = False
        if (output := self._session.data_to_send()) and self._state != "closed":
            self._socket.write(output)

    def _retire(self) -> None:
        """Accept no more requests, although nothing has failed."""
        if self._state == "open":
            self.drain()
            self._listener.handle_close(None)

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
            self._listener.handle_close(HandshakeTimeoutError())
        elif self._liveness == "silent" or (not self._streams and quiet_seconds >= _IDLE_TIMEOUT_SECONDS):
            self._retire()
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
            self._session.ping(bytes(8))
            self._write_output()
            self._schedule_check(self._ping_timeout_seconds)
