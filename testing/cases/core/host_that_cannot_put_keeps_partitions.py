"""A host that cannot archive must lose its partitions to hosts that can (LG3, BR6; AR4 names only reads).

Input: node-2 of six reaches the object store through a proxy, which starts to drop PUT requests and still passes
GET requests. log.max_unarchived_seconds is 20 (1,800 by default). In the control, the proxy drops every request.
Expected: another host takes over the entity, as in the control, and writes succeed.
Got: node-2 stays the owner, and refuses every write once its oldest unarchived commit reaches the bound.
Cause: crates/replication/src/log_monitor.rs:100 probes the object store only with reads.
"""

import contextlib
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import Verdict, poll_until, require_condition, retry_request, run_case, start_cluster, wait_until

ENTITY = "Ledger/site:site-2:a"


class Proxy:
    """A TCP proxy on loopback. `should_drop(connection_time, data)` discards data and all that follows it."""

    def __init__(self, target_port: int, should_drop: Callable[[float, bytes], bool]) -> None:
        self.target_port, self.should_drop = target_port, should_drop
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                pair = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target_port))
                for sockets in (pair, pair[::-1]):
                    sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_data, args=sockets, daemon=True).start()

    def copy_data(self, source: socket.socket, destination: socket.socket) -> None:
        connection_time, is_dropping = time.monotonic(), False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not (is_dropping := is_dropping or self.should_drop(connection_time, data)):
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def write_during_fault(dropped_prefix: bytes) -> Verdict:
    is_faulty = False
    options = ["--set", "log.max_unarchived_seconds=20", "--set", "cluster.rebalance_delay_ms=1000"]
    with start_cluster(node_count=6, options=options) as cluster:
        store_port = int(cluster.description["object_store"]["url"].rpartition(":")[2])
        proxy = Proxy(store_port, lambda _time, data: is_faulty and data.startswith(dropped_prefix))
        cluster.kill_node("node-2")
        wait_until(lambda: cluster.get_location(ENTITY)["owner"] != "node-2", "a failover")
        cluster.nodes["node-2"]["command"] += ["--set", f"object_store.endpoint=http://{proxy.address}"]
        cluster.restart_node("node-2")
        wait_until(lambda: cluster.get_location(ENTITY)["owner"] == "node-2", "the entity to return", 40)
        retry_request(lambda: cluster.call_method(ENTITY, "appendValue", 1)).require_success()
        is_faulty = True
        cluster.call_method(ENTITY, "appendValue", 2).require_success()
        poll_until(lambda: cluster.get_location(ENTITY)["owner"] != "node-2", 75)
        response = retry_request(lambda: cluster.call_method(ENTITY, "appendValue", 3, timeout_s=2), 10)
        owner = cluster.get_location(ENTITY)["owner"]
        return Verdict(response.status == 200, f"the owner is {owner} and a write got {response}")


def check_case() -> Verdict:
    with ThreadPoolExecutor(2) as executor:
        control, result = executor.map(write_during_fault, [b"", b"PUT "])
    require_condition(control.is_correct, f"the control failed: {control.observation}")
    return Verdict(result.is_correct, f"without puts, {result.observation}; without any request, {control.observation}")


run_case(check_case)
