"""One entity's alarm must not get node after node killed by a memory limit that the nodes cannot read.

Input: the case sends SIGKILL to a node and its `pindb-exit` once its anonymous memory exceeds 200 MiB, as a supervisor
with a limit of its own would. An alarm allocates 220 MiB, which is within its limit. In the control it allocates 20 MiB.
Expected: at most two of seven nodes are killed.
Got: two are killed at once, and another after each minute.
Cause: a successor refuses the heap for only a minute, since SIGKILL does not prove which entity was the cause.
"""

# run: serial

import contextlib
import os
import re
import signal
import time
from pathlib import Path

from harness import Cluster, Response, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Report extends Entity {
  scheduleReport(sizeMib) { this.ctx.storage.put("sizeMib", sizeMib); this.ctx.storage.setAlarm(Date.now() + 500); }
  async alarm() {
    const buffer = new Uint8Array((await this.ctx.storage.get("sizeMib")) << 20).fill(1);
    await scheduler.wait(1000);
    this.ctx.storage.put("length", buffer.length);
  }
}
"""
FREE_MIB, NODE_COUNT = 200, 7
OPTIONS = ["--set", "node.memory_mib=2048"]


def read_anonymous_mib(process_id: int) -> int:
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10
    return 0


def kill_with_exit_process(cluster: Cluster, node_id: str) -> None:
    process_id = cluster.nodes[node_id]["pid"]
    cluster.signal_node(node_id, signal.SIGSTOP)  # A stopped parent cannot reap, so no child id is reused.
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child_id in path.read_text().split():
                os.kill(int(child_id), signal.SIGKILL)
    cluster.kill_node(node_id)


def run_alarm(size_mib: int, duration_s: float) -> tuple[list[str], int, Response]:
    """Return the kills, the highest memory usage in MiB, and the response of another entity."""
    with start_cluster(SOURCE, NODE_COUNT, OPTIONS) as cluster:
        cluster.call_method("Report/a", "scheduleReport", size_mib).require_success()
        kills, peak_mib, start_time = {}, 0, time.monotonic()
        while (elapsed_s := time.monotonic() - start_time) < duration_s and len(kills) < 3:
            for node_id in cluster.nodes.keys() - kills.keys():
                peak_mib = max(peak_mib, used_mib := read_anonymous_mib(cluster.nodes[node_id]["pid"]))
                if used_mib > FREE_MIB:
                    kill_with_exit_process(cluster, node_id)
                    kills[node_id] = f"{node_id} at {elapsed_s:.1f} s"
            time.sleep(0.005)
        survivor = min(cluster.nodes.keys() - kills.keys())
        return list(kills.values()), peak_mib, cluster.execute_sql("Report/b", "CREATE TABLE t (v)", target=survivor, timeout_s=8)


def check_case() -> Verdict:
    control = run_alarm(20, 4)
    require_condition(not control[0] and control[2].status == 200, f"the control got {control}")
    kills, peak_mib, response = run_alarm(220, 150)
    return Verdict(len(kills) <= 2, f"of {NODE_COUNT} nodes, {kills} were killed, {peak_mib=}; another entity then got {response}")


if __name__ == "__main__":
    run_case(check_case)
