"""A minority of wrong wall clocks must not run an alarm early, also after a restart of all nodes.

Needs a C compiler.

Input: one of three sites (4 of 12 nodes) is 10 minutes ahead, and starts 2 s before the others. The object store's
clock is correct. The control is the same restart with correct clocks.
Expected: no alarm runs, since all are due in over 5 minutes.
Got: alarms of that site's entities run.
Cause: `can_overrule_store` accepts any four contradicting samples, even if they are all from one site and most
registered nodes are unknown.
"""

# run: serial

import signal
import subprocess
import time

from harness import Cluster, Verdict, require_condition, retry_request, run_case, start_cluster

SOURCE = """
export class Hold extends Entity {
  holdSeat() { this.ctx.storage.setAlarm(Date.now() + 480_000); }
  alarm() { this.ctx.storage.kv.put("isExpired", true); }
  isExpired() { return this.ctx.storage.kv.get("isExpired") ?? false; }
}
"""
TOPOLOGY = 'sites = ["a", "b", "c"]\nround_trip_ms = [[0, 20, 20], [20, 0, 20], [20, 20, 0]]\n' + "".join(
    f'[[node]]\nsite = "{site}"\nroles = ["host", "relay"]\n' for site in "aaaabbbbcccc"
)
OPTIONS = [
    "--set=node.io_threads=2",
    "--set=host.worker_threads=2",
    "--set=cluster.group_partitions_per_host=2",
    "--set=log.failure_timeout_ms=3000",
]
ENTITIES = [f"Hold/site:c:{index}" for index in range(20)]
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME) time->tv_sec += 600;
    return result;
}
"""


def is_expired(cluster: Cluster, entity: str) -> bool:
    return bool(retry_request(lambda: cluster.call_method(entity, "isExpired")).require_success().result)


def check_case() -> Verdict:
    with start_cluster(SOURCE, topology=TOPOLOGY, options=OPTIONS) as cluster:
        library_path = str(cluster.directory / "clock.so")
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        for entity in ENTITIES:
            cluster.call_method(entity, "holdSeat").require_success()

        def count_expired_after_restart(wrong_node_ids: list[str]) -> int:
            time.sleep(3)
            for node_id in cluster.nodes:
                cluster.signal_node(node_id, signal.SIGKILL)
            for node_id in reversed(cluster.nodes):
                time.sleep(2 if node_id == "node-8" else 0)  # Site c starts first.
                cluster.environment["LD_PRELOAD"] = library_path if node_id in wrong_node_ids else ""
                cluster.restart_node(node_id)
            time.sleep(12)
            return sum(is_expired(cluster, entity) for entity in ENTITIES)

        require_condition(count_expired_after_restart([]) == 0, "the control failed")
        counts = (count_expired_after_restart(["node-9", "node-10", "node-11", "node-12"]) for _ in range(2))
        expired_count = next(filter(None, counts), 0)
    return Verdict(expired_count == 0, f"{expired_count} of {len(ENTITIES)} alarms ran over 5 minutes early")


if __name__ == "__main__":
    run_case(check_case)
