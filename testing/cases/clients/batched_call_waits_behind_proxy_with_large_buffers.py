"""Behind a proxy, a client's call must not wait for an unrelated slow call that the client has put into the same batch.

Trigger: Plain use without a fault. One client makes two calls in one event loop iteration, to different entities, of which
    one takes 4 s. The proxy is two nginx in series, of which the outer one has buffers of 128 KiB.
Got: The write, which takes 5 ms and has a timeout of 2 s, is applied but fails with `timeout` and `unknown`. It succeeds
    if it is sent 50 ms later, outside the batch, or if the outer nginx has its default buffers.
Cause: The inner nginx removes `X-Accel-Buffering: no`, and the padding of crates/api/src/http_server/line_padding.rs does
    not fill the outer one's buffer.
"""

# run: serial

import asyncio
import time

from pindb import AsyncClient, PindbError, RequestOptions

from harness import Verdict, require_condition, run_case, start_cluster
from proxy_harness import get_node_port, start_nginx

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
        inner_port = start_nginx(cluster, get_node_port(cluster))
        ports = {"large buffers": start_nginx(cluster, inner_port, "proxy_buffer_size 128k;", "proxy_buffers 4 128k;")}
        controls = asyncio.run(run_variants(cluster, ports, gap_s=0.05))
        controls |= asyncio.run(run_variants(cluster, {"default buffers": start_nginx(cluster, inner_port)}, gap_s=0))
        require_condition(set(controls.values()) == {"ok"}, f"a control failed: {controls}")
        results = asyncio.run(run_variants(cluster, ports, gap_s=0))
    return Verdict(set(results.values()) == {"ok"}, f"write in a batch with a 4 s read of another entity: {results}")


run_case(check_case)
