"""A response that a slow link can deliver within the deadline must arrive.

Input: the Python client reads 20 MB over a shared link of 1 MB/s, with default settings. The control sends no copies.
Expected: the result after about 20 s. Got: copies share the link with the arriving response, and the call times out.
"""

import contextlib
import socket
import sys
import threading
import time
from urllib.parse import urlsplit

from harness import Verdict, require_condition, run_case, start_cluster

BYTES_PER_SECOND = 1_000_000


def start_proxy(url: str) -> str:
    """Return the URL of a TCP proxy whose connections share one downstream rate."""
    listener, lock = socket.create_server(("127.0.0.1", 0)), threading.Lock()

    def copy_bytes(source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_limited:
                    with lock:
                        time.sleep(len(data) / BYTES_PER_SECOND)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", urlsplit(url).port))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def read_text(url: str, token: str, **options: float) -> Verdict:
    sys.path.insert(0, "clients/python/src")
    from pindb import Client, PindbError

    start_time = time.monotonic()
    with Client(start_proxy(url), token, use_direct_routing=False, **options) as client:
        try:
            client.get_entity("Ledger", "site:site-1:a").query_sql("SELECT printf('%.*c', 20000000, 'x')")
        except PindbError as error:
            return Verdict(False, f"the read failed: {error}")
    return Verdict(True, f"the read took {time.monotonic() - start_time:.0f} s")


def check_case() -> Verdict:
    with start_cluster() as cluster:
        url, token = cluster.nodes["node-1"]["url"], cluster.description["token"]
        control = read_text(url, token, attempt_timeout_seconds=60)
        require_condition(control.is_correct, f"in the control, {control.observation}")
        result = read_text(url, token)
    return Verdict(result.is_correct, f"{result.observation}; without copies, {control.observation}")


if __name__ == "__main__":
    run_case(check_case)
