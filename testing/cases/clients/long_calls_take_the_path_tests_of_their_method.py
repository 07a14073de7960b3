"""After the path to a healthy owner has failed, a short call must not wait for long calls of the same method to other entities.

Trigger: A client has 300 calls of `waitFor(25000)` open on one owner. Its path to that owner then stalls behind a TCP proxy, and it
    calls `waitFor(0)` on another entity, like a long poll whose data is ready, or any call of a generic `dispatch` method.
Control: the same call without the long polls.
Cause: `Node.try_start_path_test` in clients/python/src/pindb/_node.py allows one path test a second for each method name. The long
    polls take those of their method, and a test has a result only when its call returns.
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


async def time_short_call(entity, timeout_s):
    """Return the result and the duration of one call."""
    start_time = time.monotonic()
    try:
        await entity.call_with_options("waitFor", [0], RequestOptions(timeout_seconds=timeout_s))
        result = "ok"
    except PindbError as error:
        result = f"{error.code}/{error.outcome}"
    return result, round(time.monotonic() - start_time, 1)


def create_client(cluster, **options):
    urls = [cluster.nodes[node_id]["url"] for node_id in ("node-2", "node-3")]
    return AsyncClient(urls, cluster.description["token"], **options)


async def call_beside_polls(cluster, proxy, poll_count):
    async with create_client(cluster) as client:
        ledger, polls = client.get_entity("Ledger", "site:site-1:a"), []
        for _ in range(5):
            await ledger.call("appendValue", 0)
        for index in range(poll_count):
            polls.append(asyncio.ensure_future(client.get_entity("Ledger", f"site:site-1:poll-{index}").call("waitFor", 25_000)))
            await asyncio.sleep(0.01)
        proxy.is_stalled = True
        await asyncio.sleep(0.4)
        result = await time_short_call(ledger, 10)
        proxy.restore_path()
        for poll in polls:
            poll.cancel()
        await asyncio.gather(*polls, return_exceptions=True)
        return result


def check_case():
    with start_cluster(SOURCE) as cluster:
        proxy = Proxy(cluster.nodes["node-1"]["url"])
        advertise_url(cluster, proxy.url)
        control = asyncio.run(call_beside_polls(cluster, proxy, 0))
        require_condition(control[0] == "ok" and control[1] < 2.5, f"the control without long polls failed: {control}")
        result, duration_s = asyncio.run(call_beside_polls(cluster, proxy, 300))
    return Verdict(
        result == "ok" and duration_s < 3,
        f"beside long polls the short call ended with {result} after {duration_s} s; without them it took {control[1]} s",
    )


run_case(check_case)
