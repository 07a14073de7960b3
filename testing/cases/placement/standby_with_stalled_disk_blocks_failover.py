"""A dead owner's entities must get a new owner within seconds, also if their standby's disk has stalled.

Trigger: two ordinary faults, in a narrow window. Writes to a standby's disk begin to block while it writes the prepared pages of a busy
  entity, which it does after each segment. The owner then dies. The case freezes the file system as `fsfreeze` does, once the file's
  modification time changes. The control freezes it between two segments, and that failover takes under a second.
Got: the standby claims the partition, and every call to the entity gets 504 for as long as the stall lasts (15 s in the case, and 25 s in longer runs), beside five
  healthy hosts. Writes succeed once the disk is thawed.
Cause: `PreparedEntity::write_deltas` in crates/archive/src/standby/prepared_entity.rs holds the `PageFile`'s blocking mutex during the write.
  At the takeover, `catch_up` locks that mutex on one of the archive's two threads, without a timeout or a fallback to the archive. Read;
  a thread that is blocked on that file is verified.
"""
# run: serial

import contextlib
import json
import os
import time
from pathlib import Path

from disk_harness import Writers, enter_mount_namespace, stall_disk, start_cluster_on_images
from harness import Cluster, Verdict, poll_until, require_condition, run_case, wait_until

SOURCE = """
export class Table extends Entity {
  static migrations = ["CREATE TABLE rows (id INTEGER PRIMARY KEY, value BLOB)"];
  fillRows() { for (let id = 0; id < 24_000; id++) this.ctx.storage.sql.exec("REPLACE INTO rows VALUES (?, zeroblob(3000))", id); }
  replaceRows() { for (let i = 0; i < 24; i++) this.ctx.storage.sql.exec("UPDATE rows SET value = CAST(randomblob(8) || zeroblob(2992) AS BLOB) WHERE id = ?", Math.floor(Math.random() * 24_000)); }
}
"""
ROLES = [["host", "relay"]] * 7
SITES = [f"site-{index + 1}" for index in range(len(ROLES))]
TOPOLOGY = f"sites = {SITES}\nround_trip_ms = {[[0] * len(SITES)] * len(SITES)}\n" + "".join(
    f'[[node]]\nsite = "{site}"\nroles = {json.dumps(roles)}\n' for site, roles in zip(SITES, ROLES)
)
# These settings only shorten the case: an entity is busy from 10 calls a second, and a segment is written every 2.5 s.
SETTINGS = ["node.io_threads=2", "cluster.hot_entity_calls_per_second=200", "log.segment_interval_ms=2500"]
ENTITY, OWNER, FAILOVER_TIMEOUT_S, MAX_STALL_ATTEMPTS = "Table/site:site-1:hot", "node-1", 15, 12


def find_page_file(cluster: Cluster, node_id: str) -> Path | None:
    """Return the descriptor of the node's file of prepared pages, once that holds the whole database."""
    for path in Path(f"/proc/{cluster.nodes[node_id]['pid']}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "/temporary." in os.readlink(path) and path.stat().st_size > 85 << 20:
                return path
    return None


def wait_for_write(path: Path) -> None:
    initial_time, deadline = path.stat().st_mtime_ns, time.monotonic() + 20
    while path.stat().st_mtime_ns == initial_time:
        require_condition(time.monotonic() < deadline, "the standby does not write its prepared pages")
        time.sleep(0.0002)


def has_blocked_write(cluster: Cluster, node_id: str, page_file: Path) -> bool:
    """Return whether a thread of the node is blocked in a system call on the descriptor `page_file`."""
    time.sleep(0.3)
    for thread in Path(f"/proc/{cluster.nodes[node_id]['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "syscall").read_text().split()[1:2] == [hex(int(page_file.name))]:
                return True
    return False


def fail_over(is_stalled_in_write: bool) -> tuple[bool, str]:
    """Return whether the entity accepted a write within FAILOVER_TIMEOUT_S of its owner's death, and a description."""
    options = [part for setting in SETTINGS for part in ("--set", setting)]
    with start_cluster_on_images(SOURCE, len(ROLES), options, TOPOLOGY) as cluster:
        cluster.call_method(ENTITY, "fillRows").require_success()
        wait_until(lambda: cluster.get_location(ENTITY).get("standby"), "a standby")
        standby = cluster.get_location(ENTITY)["standby"]
        target = next(node_id for node_id in cluster.nodes if node_id not in (OWNER, standby))
        writers = Writers(cluster, [ENTITY] * 2, target, "replaceRows", pause_s=0.005, timeout_s=2)
        wait_until(lambda: find_page_file(cluster, standby), "the prepared pages", 30)
        page_file = find_page_file(cluster, standby)
        time.sleep(1)
        wait_for_write(page_file)
        time.sleep(1)
        with contextlib.ExitStack() as stall:
            for _ in range(MAX_STALL_ATTEMPTS):
                stall.close()
                stall.enter_context(stall_disk(cluster, standby, (lambda: wait_for_write(page_file)) if is_stalled_in_write else None))
                if is_in_window := has_blocked_write(cluster, standby, page_file) == is_stalled_in_write:
                    break
            require_condition(is_in_window, f"no stall began with {is_stalled_in_write=}")
            time.sleep(4)
            cluster.kill_node(OWNER)
            kill_time = time.monotonic()
            has_write = lambda: any(start > kill_time and response.status == 200 for _, start, _, response in writers.calls[-20:])
            is_served = poll_until(has_write, FAILOVER_TIMEOUT_S)
            observation = (
                f"{'a' if is_served else 'no'} write succeeded within {time.monotonic() - kill_time:.1f} s of the owner's death, with the errors "
                f"{writers.count_failures(kill_time)}; the standby is {standby}, and the owner "
                f"{cluster.send_request('GET', f'/v1/entities/{ENTITY}/location', target=target, timeout_s=2).json.get('owner')}"
            )
        if not is_served:
            observation += f"; after the stall's end writes {'succeed' if poll_until(has_write, 10) else 'fail'}"
        writers.stop()
        return is_served, observation


def check_case() -> Verdict:
    is_served, control = fail_over(is_stalled_in_write=False)
    require_condition(is_served, f"control: {control}")
    is_served, observation = fail_over(is_stalled_in_write=True)
    return Verdict(is_served, f"{observation}; control: {control}")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_case)
