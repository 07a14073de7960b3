"""A client connection must take no more memory than the budget counts for it.

Input: 800 HTTP/1.1 connections each send 65,000 bytes of a request's head. In the control, they send 100 bytes.
Expected: the node grows by at most 32 KiB for each, apart from what it charges to the request share.
Got: it grows by about 75 KiB for each.
Cause: hyper's read buffer grows to hold the head, and the connection is charged only its fixed size.
"""

import contextlib
import socket
import time
from urllib.parse import urlsplit

from harness import Verdict, require_condition, run_case, start_cluster

CONNECTION_COUNT = 800
MAX_GROWTH_KIB = 32 * 1.5


def measure_growth_kib(head_bytes: int) -> float:
    with start_cluster(options=["--set", "http.read_timeout_ms=60000"]) as cluster, contextlib.ExitStack() as stack:
        url, initial_mib = urlsplit(cluster.nodes["node-1"]["url"]), cluster.get_rss_mib("node-1")
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=20))
            connection.sendall(b"GET / HTTP/1.1\r\nCookie: " + b"x" * head_bytes)
        time.sleep(3)
        lines = cluster.send_request("GET", "/metrics").body.decode().splitlines()
        charged_bytes = next(float(line.split()[1]) for line in lines if line.startswith("pindb_node_message_bytes "))
        return ((cluster.get_rss_mib("node-1") - initial_mib) * 1024 - charged_bytes / 1024) / CONNECTION_COUNT


def check_case() -> Verdict:
    control_kib = measure_growth_kib(100)
    require_condition(control_kib <= MAX_GROWTH_KIB, f"each of the control's connections took {control_kib:.0f} KiB")
    growth_kib = measure_growth_kib(65_000)
    return Verdict(growth_kib <= MAX_GROWTH_KIB, f"each connection took {growth_kib:.0f} KiB")


if __name__ == "__main__":
    run_case(check_case)
