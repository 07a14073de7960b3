"""A relay whose volume was rolled back must not count as intact: the recovery keeps the write, or blocks.

Input: three relays acknowledge a write, and crash together with the owner. Two return with empty disks. The files of
the third are overwritten in place with their contents from before the write, as by a volume snapshot. In the control,
the third returns with its current disk.
Expected: the entity has both rows, or is unavailable.
Got: 200 with only the first row.
Cause: the snapshot is newer than the progress that the relay publishes once a minute, so nothing shows the rollback.
"""

import shutil
import signal
import time
from pathlib import Path

from harness import SELECT_ENTRIES, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

ROLES = ["host"] * 2 + ["relay"] * 5
TOPOLOGY = 'sites = ["a", "b"]\nround_trip_ms = [[0, 0], [0, 0]]\n'
TOPOLOGY += "".join(f'[[node]]\nsite = "{site}"\nroles = ["{role}"]\n' for site, role in zip("abbbbbb", ROLES))
ENTITY, OWNER, SUCCESSOR, THIRD_RELAY = "Ledger/site:a:x", "node-1", "node-2", "node-5"
EMPTY_RELAYS, LAGGING_RELAYS = ["node-3", "node-4"], ["node-6", "node-7"]
VALUES = ["first", "second"]


def read_after_crash(restores_snapshot: bool) -> list[str] | None:
    """Return the entity's values after the recovery, or None if it is unavailable."""
    with start_cluster(topology=TOPOLOGY) as cluster:
        directory = Path(cluster.nodes[THIRD_RELAY]["data_directory"]) / "relay"
        snapshot_directory = cluster.directory / "snapshot"
        wait_until(lambda: len(cluster.get_location(ENTITY)["relays"]) == 5, "five relays", 40)
        require_condition(cluster.get_location(ENTITY)["owner"] == OWNER, f"{OWNER} does not own {ENTITY}")
        cluster.call_method(ENTITY, "appendValue", VALUES[0]).require_success()
        time.sleep(0.5)
        shutil.copytree(directory, snapshot_directory)
        cluster.set_faults(f"/nodes/{OWNER}", blocked_nodes=LAGGING_RELAYS)
        cluster.call_method(ENTITY, "appendValue", VALUES[1]).require_success()
        crashed_nodes = [THIRD_RELAY, *EMPTY_RELAYS, OWNER]
        for node_id in crashed_nodes:
            cluster.signal_node(node_id, signal.SIGSTOP)
        for node_id in crashed_nodes:
            cluster.kill_node(node_id)
        time.sleep(1)  # Lets the pindb-exit processes finish their writes.
        for node_id in EMPTY_RELAYS:
            shutil.rmtree(cluster.nodes[node_id]["data_directory"])
        if restores_snapshot:
            for path in directory.iterdir():
                if not (snapshot_directory / path.name).exists():
                    path.unlink()
            shutil.copytree(snapshot_directory, directory, dirs_exist_ok=True)
        for node_id in [THIRD_RELAY, *EMPTY_RELAYS]:
            cluster.restart_node(node_id)
        response = retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, target=SUCCESSOR, timeout_s=3))
        require_condition(response.status in (200, 503, 504), f"the read got {response}")
        return [row[0] for row in response.json["results"][0]["rows"]] if response.status == 200 else None


def check_case() -> Verdict:
    control_values = read_after_crash(restores_snapshot=False)
    require_condition(control_values == VALUES, f"the control read {control_values}")
    values = read_after_crash(restores_snapshot=True)
    return Verdict(values in (VALUES, None), f"acknowledged {VALUES}, read {values}")


if __name__ == "__main__":
    run_case(check_case)
