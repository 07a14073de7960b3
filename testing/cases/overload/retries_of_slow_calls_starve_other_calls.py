"""After a load balancer's restart, a client's waiting calls to other entities must not keep a short write from being retried.

Trigger: An ordinary fault. A client with one URL has 400 calls that each wait 20 s, such as long polls, to 400 entities. HAProxy
    is killed and is back within a second. One write starts meanwhile.
Got: The write is never sent again, and fails with `connection_failed` after 13.5 s of its 15 s, although HAProxy was back after
    0.1 s and new calls succeed. Beside 10 slow calls it succeeds in 0.1 s.
Cause: clients/python/src/pindb/_retry_budget.py, and the same rule in retry-budget.ts and retries.rs. With one URL no other node is
    usable, so every cut call needs a token. There are 100, and then 10 a second, because a retry returns tokens only when its
    call ends, however promptly the server has accepted it. The write queues behind the 400. Verified with the Python and
    TypeScript clients, and read in Rust.
"""

# run: serial

import asyncio
import contextlib
import time

from pindb import AsyncClient, PindbError, RequestOptions

from harness import Verdict, require_condition, run_case, start_cluster, wait_until
from proxy_harness import get_node_port, is_listening, start_haproxy

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  async waitFor(delayMs) { await new Promise((resolve) => setTimeout(resolve, delayMs)); }
}
"""


async def write_during_restart(cluster, slow_call_count):
    """Return the result and the duration of a write that starts while the load balancer restarts."""
    port = start_haproxy(cluster, get_node_port(cluster))
    proxy = cluster.processes[-1]
    async with AsyncClient(f"http://127.0.0.1:{port}", cluster.description["token"], use_direct_routing=False) as client:
        ledger = client.get_entity("Ledger", "a")
        await ledger.call("appendValue", 0)
        entities = [client.get_entity("Ledger", f"slow-{index}") for index in range(slow_call_count)]
        slow_calls = asyncio.gather(*(entity.read("waitFor", 20_000) for entity in entities), return_exceptions=True)
        await asyncio.sleep(1.5)
        proxy.kill()
        proxy.wait()
        await asyncio.sleep(0.1)
        start_time = time.monotonic()
        write = asyncio.ensure_future(ledger.call_with_options("appendValue", [1], RequestOptions(timeout_seconds=15)))
        await asyncio.sleep(0.02)
        cluster.start_process(proxy.args, "haproxy.log")
        await asyncio.to_thread(wait_until, lambda: is_listening(port), "HAProxy to listen again")
        try:
            await write
            result = "ok"
        except PindbError as error:
            result = f"{error.code}/{error.outcome}"
        duration_s = round(time.monotonic() - start_time, 1)
        await ledger.call("appendValue", 2)  # A new call shows that the path works.
        slow_calls.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await slow_calls
    return result, duration_s


def check_case():
    with start_cluster(SOURCE) as cluster:
        control = asyncio.run(write_during_restart(cluster, 10))
        require_condition(control[0] == "ok" and control[1] < 3, f"the control with 10 slow calls failed: {control}")
        result, duration_s = asyncio.run(write_during_restart(cluster, 400))
    return Verdict(
        result == "ok" and duration_s < 5,
        f"beside 400 slow calls the write ended with {result} after {duration_s} s; beside 10 it took {control[1]} s",
    )


run_case(check_case)
