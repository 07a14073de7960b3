"""The entities of a host whose disk has stalled must accept writes again, on that host or on another one.

Trigger: Writes to the disk of a node with only the role `host` block, while its databases exceed `host.cache_mib`, so that it uses its
  spill files. This is an ordinary fault, such as a hung network volume. The case freezes the file system as `fsfreeze` does.
Got: Within seconds every write to the host's entities gets 504 or 429, for as long as the stall lasts. The host keeps its lease and its
  partitions, `/readyz` answers 200, and `pindb status` names no slow node, although two healthy hosts are idle. A host whose disk
  returns errors instead goes on serving.
Cause: crates/cluster/src/slow_nodes/detector.rs `begin_comparison` learns of a slow disk only from two hosts that use the node as a
  relay. crates/storage/src/cache/page_table.rs `write_pages` and `evict_next_run` wait for the spill files without a timeout, and report
  nothing. It was verified that the same stall moves the partitions within 10 s, and that this case then passes, if the node is
  also a relay of two writing hosts. The rest was only read.
"""
# run: serial

import itertools
import json
import time

from harness import Verdict, poll_until, require_condition, retry_request, run_case
from stalled_disk_harness import Writers, enter_mount_namespace, stall_disk, start_cluster_on_images

SOURCE = """
export class Table extends Entity {
  static migrations = ["CREATE TABLE rows (id INTEGER PRIMARY KEY, value BLOB)"];
  fillRows() { for (let id = 0; id < 2000; id++) this.ctx.storage.sql.exec("REPLACE INTO rows VALUES (?, randomblob(3000))", id); }
  replaceRows() { for (let i = 0; i < 4; i++) this.ctx.storage.sql.exec("REPLACE INTO rows VALUES (abs(random()) % 2000, randomblob(3000))"); }
}
"""
ROLES = [["host"]] * 3 + [["relay"]] * 3
TOPOLOGY = 'sites = ["main"]\nround_trip_ms = [[0]]\n' + "".join(f'[[node]]\nsite = "main"\nroles = {json.dumps(roles)}\n' for roles in ROLES)
OWNER, TARGET = "node-1", "node-2"
ENTITY_COUNT, CACHE_MIB = 6, 16  # Each entity has 8 MiB.
SETTLING_S, RECOVERY_TIMEOUT_S = 15, 45


def check_case() -> Verdict:
    options = ["--set", "node.io_threads=2", "--set", f"host.cache_mib={CACHE_MIB}"]
    with start_cluster_on_images(SOURCE, len(ROLES), options, TOPOLOGY) as cluster:
        names = (f"Table/t{index}" for index in range(200))
        entities = list(itertools.islice((name for name in names if cluster.get_location(name)["owner"] == OWNER), ENTITY_COUNT))
        for entity in entities:
            retry_request(lambda: cluster.call_method(entity, "fillRows")).require_success()
        writers = Writers(cluster, entities, TARGET, "replaceRows", pause_s=0.01, timeout_s=5)

        def count_served_entities(start_time: float) -> int:
            return len({entity for entity, start, _, response in list(writers.calls) if start >= start_time and response.status == 200})

        time.sleep(3)
        control_time = time.monotonic()
        require_condition(poll_until(lambda: count_served_entities(control_time) == ENTITY_COUNT, 10), "writes fail without the stall")
        with stall_disk(cluster, OWNER):
            time.sleep(SETTLING_S)
            settled_time = time.monotonic()
            is_correct = poll_until(lambda: count_served_entities(settled_time) == ENTITY_COUNT, RECOVERY_TIMEOUT_S)
            slow_nodes = cluster.send_request("GET", "/v1/status", target=TARGET).json.get("slow_nodes")
            observation = (
                f"{count_served_entities(settled_time)} of {ENTITY_COUNT} entities accepted a write between {SETTLING_S} and "
                f"{SETTLING_S + RECOVERY_TIMEOUT_S} s after the stall began; errors: {writers.count_failures(settled_time)}; "
                f"owner: {cluster.get_location(entities[0], TARGET)['owner']}; slow nodes: {slow_nodes}; "
                f"/readyz: {cluster.send_request('GET', '/readyz', target=OWNER, timeout_s=2)!r}"
            )
        writers.stop()
        return Verdict(is_correct, observation)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_case)
