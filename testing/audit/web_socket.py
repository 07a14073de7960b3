"""The part of RFC 6455 that the audit needs: unfragmented text messages of less than 126 bytes."""

import base64
import os
import socket

TEXT_FRAME = 0x81
CLOSE_FRAME = 0x88


class WebSocket:
    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection
        self._reader = self._socket.makefile("rb")

    def upgrade_connection(self, path: str, token: str) -> None:
        self._socket.sendall(
            f"GET {path} HTTP/1.1\r\nHost: audit\r\nAuthorization: Bearer {token}\r\n"
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n".encode()
        )
        status_line = self._reader.readline()
        if b" 101 " not in status_line:
            raise ConnectionError(f"the upgrade of {path} was answered with {status_line!r}")
        while self._reader.readline().strip():
            pass

    def send_text(self, text: str) -> None:
        mask = os.urandom(4)
        payload = bytes(byte ^ mask[index % 4] for index, byte in enumerate(text.encode()))
        self._socket.sendall(bytes([TEXT_FRAME, 0x80 | len(payload)]) + mask + payload)

    def receive_text(self) -> str:
        while True:
            frame_type, length = self._read_bytes(2)
            if length >= 126:
                raise ValueError(f"frame length code {length} is not supported")
            payload = self._read_bytes(length)
            if frame_type == TEXT_FRAME:
                return payload.decode()
            if frame_type == CLOSE_FRAME:
                raise ConnectionError(f"closed with code {int.from_bytes(payload[:2], 'big')}")

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def _read_bytes(self, count: int) -> bytes:
        content = self._reader.read(count)
        if len(content) < count:
            raise ConnectionError(f"the connection ended after {len(content)} of {count} bytes")
        return content
