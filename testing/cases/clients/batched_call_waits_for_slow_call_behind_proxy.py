"""Behind a proxy, a client's call must not wait for an unrelated slow call that the client has put into the same batch.

Trigger: Plain use without a fault. One client makes two calls in one event loop iteration, to different entities, of which
    one takes 4 s. The proxy is (a) two nginx in series with default settings, as with an edge and an ingress, or (b) HAProxy
    over HTTP/1.1 with `compression algo gzip`.
Got: The write, which takes 5 ms and has a timeout of 2 s, is applied but fails with `timeout` and `unknown`. With a longer
    timeout it returns together with the slow call. It succeeds through the same proxies if it is sent 50 ms later, outside
    the batch, as every call was in 0.4.0.
Cause: crates/api/src/routes/batch.rs, `call_batch`, relies on `X-Accel-Buffering: no`, which the first nginx removes and
    HAProxy ignores, and sets no `Cache-Control: no-transform`. `Outbox.take_attempts` in all three clients batches whatever
    waits, also for a URL that no route has named. Verified with the Python client, and read in the others.
"""

# run: serial

import asyncio
import time

from pindb import AsyncClient, PindbError, RequestOptions

from harness import Verdict, require_condition, run_case, start_cluster
from proxy_harness import get_node_port, start_haproxy, start_nginx

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  async waitFor(delayMs) { await new Promise((resolve) => setTimeout(resolve, delayMs)); }
}
"""


async def write_beside_slow_call(cluster, port, gap_s):
    """Return "ok", or the error of a write that starts `gap_s` after a slow read of another entity."""
    async with AsyncClient(f"http://127.0.0.1:{port}", cluster.description["token"], use_direct_routing=False) as client:
        ledger = client.get_entity("Ledger", f"fast-{port}")
        await ledger.call("appendValue", "opens the connection")
        slow_call = asyncio.ensure_future(client.get_entity("Ledger", f"slow-{port}").read("waitFor", 4000))
        if gap_s:
            await asyncio.sleep(gap_s)
        start_time = time.monotonic()
        try:
            await asyncio.ensure_future(ledger.call_with_options("appendValue", [1], RequestOptions(timeout_seconds=2)))
            result = "ok"
        except PindbError as error:
            result = f"{error.code}/{error.outcome} after {time.monotonic() - start_time:.1f} s"
        await slow_call
        return result


async def run_variants(cluster, ports, gap_s):
    results = await asyncio.gather(*(write_beside_slow_call(cluster, port, gap_s) for port in ports.values()))
    return dict(zip(ports, results))


def check_case():
    with start_cluster(SOURCE) as cluster:
        node_port = get_node_port(cluster)
        nginx_port = start_nginx(cluster, node_port)
        ports = {
            "two nginx": start_nginx(cluster, nginx_port),
            "HAProxy with compression": start_haproxy(cluster, node_port, "option disable-h2-upgrade", "compression algo gzip"),
        }
        controls = asyncio.run(run_variants(cluster, ports, gap_s=0.05))
        controls |= asyncio.run(run_variants(cluster, {"batch through one nginx": nginx_port}, gap_s=0))
        require_condition(set(controls.values()) == {"ok"}, f"a control failed: {controls}")
        results = asyncio.run(run_variants(cluster, ports, gap_s=0))
    return Verdict(set(results.values()) == {"ok"}, f"write in a batch with a 4 s read of another entity: {results}")


run_case(check_case)
