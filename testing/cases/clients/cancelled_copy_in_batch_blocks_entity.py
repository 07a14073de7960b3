"""Once a slow read has returned, the client's own copy of it must not run and block the entity.

Trigger: Plain use without a fault. A client with one URL, as behind a load balancer, starts a read that takes over
    `attempt_timeout` and, in the same event loop iteration, a long poll of another entity.
    The case shortens `attempt_timeout` from 3 s to 0.5 s, and the read with it.
Got: The read returns after about 2 s and then runs 2 or 3 more times, so the next write waits 4.4 to 11.6 s. If the long poll
    starts 100 ms earlier, in a request of its own, the read runs once and the write takes 0.15 s.
Cause: clients/python/src/pindb/_delivery.py, `_copy_overdue_attempt`: the calls of a batch are overdue together, so their copies
    share a batch. `Exchange.record_attempt_end` resets that stream only when no call of it is awaited. The TypeScript and Rust
    clients have the same rule. Read, and the trigger is verified. This brings back deadlines/cancelled_copies_block_entity.
"""

# run: serial

import asyncio
import time

from pindb import AsyncClient

from harness import Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  buildReport(label, rowCount) {
    console.log(`report ${label}`);
    const sql = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < ?) SELECT count(*) AS n FROM c";
    return this.ctx.storage.sql.exec(sql, rowCount).one().n;
  }
  async waitFor(delayMs) { await new Promise((resolve) => setTimeout(resolve, delayMs)); }
}
"""


async def measure_report(cluster, label, row_count, gap_s):
    """Return the report's duration, and the longest of the writes in the 3 s after it."""
    url, token = cluster.nodes["node-1"]["url"], cluster.description["token"]
    async with AsyncClient(url, token, attempt_timeout_seconds=0.5, use_direct_routing=False) as client:
        ledger, other = (client.get_entity("Ledger", f"site:site-1:{label}-{name}") for name in ("ledger", "other"))
        await asyncio.gather(ledger.call("appendValue", 0), other.call("appendValue", 0))
        long_poll = asyncio.ensure_future(other.read("waitFor", 25_000))
        if gap_s:
            await asyncio.sleep(gap_s)
        start_time = time.monotonic()
        await asyncio.ensure_future(ledger.read("buildReport", label, row_count))
        end_time, write_durations = time.monotonic(), []
        while (write_time := time.monotonic()) < end_time + 3:
            await ledger.call("appendValue", 1)
            write_durations.append(time.monotonic() - write_time)
            await asyncio.sleep(0.05)
        long_poll.cancel()
        return round(end_time - start_time, 2), round(max(write_durations), 2)


def count_runs(cluster, label):
    return sum(path.read_text().count(f"report {label}") for path in (cluster.directory / ".pindb/logs").glob("node-*.log"))


def check_case():
    with start_cluster(SOURCE) as cluster:
        start_time = time.monotonic()
        cluster.call_method("Ledger/site:site-1:calibration", "buildReport", "calibration", 3_000_000).require_success()
        row_count = int(3_000_000 * 2.5 / (time.monotonic() - start_time))
        control = asyncio.run(measure_report(cluster, "control", row_count, gap_s=0.1))
        require_condition(control[0] > 0.7, f"the report took only {control[0]} s")
        require_condition(count_runs(cluster, "control") == 1, f"the control ran {count_runs(cluster, 'control')} times")
        report_s, write_s = asyncio.run(measure_report(cluster, "batched", row_count, gap_s=0))
        run_count = count_runs(cluster, "batched")
    return Verdict(
        run_count == 1,
        f"the report returned after {report_s} s and ran {run_count} times; a write then took {write_s} s (control: {control[1]} s)",
    )


run_case(check_case)
