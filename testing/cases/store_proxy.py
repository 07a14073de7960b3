"""An HTTP proxy that fails selected requests from a cluster's nodes to its object store."""

import contextlib
import re
import socket
import threading
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from harness import Cluster

ERROR_BODY = b"<Error><Code>InternalError</Code></Error>"
ERROR_RESPONSE = b"HTTP/1.1 500 Error\r\ncontent-length: %d\r\n\r\n%s" % (len(ERROR_BODY), ERROR_BODY)


def read_message(reader: BinaryIO, has_body: bool = True) -> bytes:
    head = b""
    while (line := reader.readline()) != b"\r\n":
        if not line:
            raise ConnectionResetError
        head += line
    match = re.search(rb"(?i)\ncontent-length: *(\d+)", head)
    length = int(match[1]) if match and has_body else 0
    if len(body := reader.read(length)) < length:
        raise ConnectionResetError
    return head + b"\r\n" + body


class StoreProxy:
    """Restarts all nodes behind the proxy. A request gets 500 if `should_fail_request(node_id, method, path)`."""

    def __init__(self, cluster: Cluster) -> None:
        store_url = cluster.description["object_store"]["url"]
        self.store_port = int(store_url.rpartition(":")[2])
        self.should_fail_request: Callable[[str, str, str], bool] = lambda *_: False
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        for node_id, node in cluster.nodes.items():
            # On 127.0.0.1, the listener could take the port of a killed node.
            server = socket.create_server(("127.0.0.2", 0), backlog=512)
            threading.Thread(target=self.accept_connections, args=[server, node_id], daemon=True).start()
            path = Path(node["command"][3])
            path.write_text(path.read_text().replace(store_url, f"http://127.0.0.2:{server.getsockname()[1]}"))
            cluster.restart_node(node_id)

    def accept_connections(self, server: socket.socket, node_id: str) -> None:
        while True:
            threading.Thread(target=self.serve_connection, args=[server.accept()[0], node_id], daemon=True).start()

    def forward_request(self, request: bytes) -> bytes:
        with socket.create_connection(("127.0.0.1", self.store_port)) as store, store.makefile("rb") as reader:
            store.sendall(request)
            return read_message(reader, not request.startswith(b"HEAD"))

    def serve_connection(self, client: socket.socket, node_id: str) -> None:
        with contextlib.suppress(OSError), client, client.makefile("rb") as reader:
            while True:
                request = read_message(reader)
                method, path = map(bytes.decode, request.split(None, 2)[:2])
                should_fail = self.should_fail_request(node_id, method, path)
                client.sendall(ERROR_RESPONSE if should_fail else self.forward_request(request))
