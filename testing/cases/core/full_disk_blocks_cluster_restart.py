"""A restart of all nodes must recover every log, also if one node's disk is full (LG7, LG6, AR3).

Input: node-2's data directory is a tmpfs that another file fills. All six nodes are killed and restarted.
The case runs in its own user and mount namespaces, and needs unshare(1) and mount(8).
Control: the same restart with 1 MiB free.
Expected: the entities of the five healthy hosts are served, since all relay disks are intact.
Got: node-2 exits at each start. Every other log needs its reply, so the healthy hosts' entities answer 503.
Cause: crates/node/src/identity.rs:164 writes last-boot.json through a new temporary file (data_directory.rs,
write_record). The relay's catalog is overwritten in place so that it needs no free space, but this file is not.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

NAMESPACE_ARGUMENT = "--in-namespace"
ENTITIES = [f"Ledger/site:site-{index}:a" for index in (1, 3, 4, 5, 6)]


def restart_and_count_served(cluster: Cluster, free_bytes: int) -> int:
    wait_until(lambda: all(len(cluster.get_location(entity)["relays"]) == 5 for entity in ENTITIES), "five relays")
    for entity in ENTITIES:
        cluster.call_method(entity, "appendValue", 1).require_success()
    for node_id in cluster.nodes:
        cluster.signal_node(node_id, signal.SIGSTOP)
    for node_id in cluster.nodes:
        cluster.kill_node(node_id)
    with open(Path(cluster.nodes["node-2"]["data_directory"]) / "other.log", "ab", buffering=0) as other_file:
        with contextlib.suppress(OSError):
            for _ in range(200):
                other_file.write(bytes(1 << 20))
        other_file.truncate(other_file.tell() - free_bytes)
    for node_id in cluster.nodes:
        cluster.restart_node(node_id)

    def is_served(entity: str) -> bool:
        return retry_request(lambda: cluster.execute_sql(entity, SELECT_ENTRIES, timeout_s=2), 60).status == 200

    with ThreadPoolExecutor(len(ENTITIES)) as executor:
        return sum(executor.map(is_served, ENTITIES))


def check_case() -> Verdict:
    with start_cluster(node_count=6, options=["--set", "relay.min_free_disk_mib=16"]) as cluster:
        data_directory = cluster.nodes["node-2"]["data_directory"]
        cluster.kill_node("node-2")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", data_directory], check=True)
        try:
            cluster.restart_node("node-2")
            time.sleep(5)
            require_condition(restart_and_count_served(cluster, 1 << 20) == len(ENTITIES), "the control failed")
            served_count = restart_and_count_served(cluster, 0)
        finally:
            subprocess.run(["umount", "--lazy", data_directory], check=False)
        exited_nodes = cluster.list_exited_nodes()
        last_line = (cluster.directory / "node-2.log").read_text().strip().rpartition("\n")[2][:80]
        return Verdict(
            served_count == len(ENTITIES),
            f"{served_count} of 5 healthy hosts' entities answered within 60 s; {exited_nodes=}; node-2: {last_line}",
        )


if NAMESPACE_ARGUMENT not in sys.argv:
    unshare = ["unshare", "--user", "--map-root-user", "--mount"]
    os.execvp("unshare", [*unshare, sys.executable, "-B", __file__, NAMESPACE_ARGUMENT])
run_case(check_case)
