"""A TCP proxy whose connections share one bandwidth limit in each direction."""

import asyncio
import socket
import threading
import time
from urllib.parse import urlsplit

CHUNK_BYTES = 4096


class ThrottlingProxy:
    def __init__(self, target_url: str, upload_bytes_per_s: float, download_bytes_per_s: float = 1e12) -> None:
        self.target_port = urlsplit(target_url).port
        self.rates = [upload_bytes_per_s, download_bytes_per_s]
        self.byte_counts, self.free_times, self.connection_count = [0, 0], [0.0, 0.0], 0
        self.listener = socket.socket()
        # An Ethernet segment size and a small window keep the sender's buffer as small as on a real link.
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen()
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=lambda: asyncio.run(self.serve_connections()), daemon=True).start()

    async def serve_connections(self) -> None:
        server = await asyncio.start_server(self.forward_connection, sock=self.listener, limit=CHUNK_BYTES)
        await server.serve_forever()

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: int) -> None:
        try:
            while chunk := await reader.read(CHUNK_BYTES):
                now = time.monotonic()
                self.free_times[direction] = max(self.free_times[direction], now - 0.02) + len(chunk) / self.rates[direction]
                await asyncio.sleep(max(0, self.free_times[direction] - now))
                self.byte_counts[direction] += len(chunk)
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.connection_count += 1
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", self.target_port, limit=CHUNK_BYTES)
        await asyncio.gather(self.copy_stream(reader, node_writer, 0), self.copy_stream(node_reader, writer, 1))
