"""Calls with a timeout below `attempt_timeout` must leave an owner that has failed its liveness checks.

Trigger: The owner's advertised URL is an HTTP/2 proxy (HAProxy), and the link from that proxy to the node drops all packets. The
    node is healthy. A client sends one write after another, each with a timeout of 2.5 s.
Control: the same writes through another node.
Cause: `Node.finish_liveness_check` in clients/python/src/pindb/_node.py only sets `_answers_only_pings`, which allows a copy after
    `attempt_timeout` (3 s). The owner stays usable, so every new call goes to it first, and no path test starts.
"""

# run: serial

import asyncio
import contextlib
import select
import socket
import threading
import time
from urllib.parse import urlsplit

from pindb import AsyncClient, PindbError, RequestOptions

from harness import Verdict, require_condition, run_case, start_cluster, wait_until
from proxy_harness import find_free_port, find_program

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  async waitFor(delayMs) { await new Promise((resolve) => setTimeout(resolve, delayMs)); }
}
"""


class Proxy:
    """A TCP proxy. While `is_stalled` it forwards nothing, and after `drop_handshakes` it answers no SYN either."""

    def __init__(self, upstream_url):
        self.upstream_port, self.is_stalled, self.accepts_connections = urlsplit(upstream_url).port, False, True
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=4)
        self.port = self.listener.getsockname()[1]
        self.url, self.backlog_sockets = f"http://127.0.0.1:{self.port}", []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            if not (self.accepts_connections and select.select([self.listener], [], [], 0.02)[0]):
                time.sleep(0.002)
                continue
            downstream = self.listener.accept()[0]
            with contextlib.suppress(OSError):
                upstream = socket.create_connection(("127.0.0.1", self.upstream_port))
                for pair in ((downstream, upstream), (upstream, downstream)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while True:
                chunk = source.recv(65536)
                while self.is_stalled:
                    time.sleep(0.02)
                if not chunk:
                    break
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def drop_handshakes(self):
        """Fill the accept queue, after which the kernel drops each SYN."""
        self.accepts_connections = False
        time.sleep(0.05)
        for _ in range(8):
            self.backlog_sockets.append(socket.socket())
            self.backlog_sockets[-1].setblocking(False)
            self.backlog_sockets[-1].connect_ex(("127.0.0.1", self.port))

    def restore_path(self):
        while self.backlog_sockets:
            self.backlog_sockets.pop().close()
        self.is_stalled, self.accepts_connections = False, True


def advertise_url(cluster, url):
    """Restart node-1 with `node.advertise_url`, and wait until it owns its site's entities again."""
    cluster.kill_node("node-1")
    cluster.environment["PINDB_NODE__ADVERTISE_URL"] = url
    cluster.restart_node("node-1")
    del cluster.environment["PINDB_NODE__ADVERTISE_URL"]

    def is_owner():
        table = cluster.send_request("GET", "/v1/routes?site=site-1", target="node-2").json
        owners = [partition[1] for partition in table.get("partitions", [])]
        return owners and all(index is not None and table["urls"][index].rstrip("/") == url for index in owners)

    wait_until(is_owner, f"node-1 to own site-1 as {url}", 60)


async def time_write(entity, timeout_s):
    """Return the result and the duration of one write."""
    start_time = time.monotonic()
    try:
        await entity.call_with_options("appendValue", [1], RequestOptions(timeout_seconds=timeout_s))
        result = "ok"
    except PindbError as error:
        result = f"{error.code}/{error.outcome}"
    return result, round(time.monotonic() - start_time, 1)


def create_client(cluster, **options):
    urls = [cluster.nodes[node_id]["url"] for node_id in ("node-2", "node-3")]
    return AsyncClient(urls, cluster.description["token"], **options)


async def write_during_stall(cluster, proxy, **options):
    async with create_client(cluster, **options) as client:
        ledger = client.get_entity("Ledger", "site:site-1:a")
        for _ in range(5):
            await ledger.call("appendValue", 0)
        proxy.is_stalled = True
        try:
            return [await time_write(ledger, 2.5) for _ in range(8)]
        finally:
            proxy.restore_path()


def check_case():
    with start_cluster(SOURCE) as cluster:
        proxy, port = Proxy(cluster.nodes["node-1"]["url"]), find_free_port()
        lines = ["global", "nbthread 1", "maxconn 200", "listen pindb", "mode http", "timeout connect 5s", "timeout client 60s"]
        lines += ["timeout server 60s", f"bind 127.0.0.1:{port} proto h2", f"server node 127.0.0.1:{proxy.port} proto h2"]
        (cluster.directory / "haproxy.cfg").write_text("\n".join(lines) + "\n")
        cluster.start_process([find_program("haproxy"), "-db", "-f", "haproxy.cfg"], "haproxy.log")
        advertise_url(cluster, f"http://127.0.0.1:{port}")
        control = asyncio.run(write_during_stall(cluster, proxy, use_direct_routing=False))
        require_condition(all(result == "ok" for result, _ in control), f"the control through another node failed: {control}")
        results = asyncio.run(write_during_stall(cluster, proxy))
    return Verdict(results[-1][0] == "ok", f"consecutive writes with a timeout of 2.5 s: {results}")


run_case(check_case)
