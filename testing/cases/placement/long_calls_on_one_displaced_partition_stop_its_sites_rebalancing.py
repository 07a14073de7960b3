"""New hosts must get their share of their site's partitions, even if one other partition cannot move.

Trigger: plain use after an ordinary fault. One entity always has a running call of 8 s, as with long polling. Its host crashes, so its
partition goes to a standby in another site. The operator adds two hosts to the site in place of the lost one.
Got: that partition never returns, as documented. But nothing else in the site is rebalanced either: the two old hosts keep about 10
partitions each and the new ones get 1 or 2, for as long as the calls continue. Without the long calls (the control), each gets 6.
Cause: crates/cluster/src/placement/rebalance.rs, `plan_donations`, plans nothing for a site's group while any unpinned partition
of it is owned in another site (`is_returning`), without a time limit. Read; the shares became even as soon as the partition returned.
"""
# run: serial

import threading
import time
from collections import Counter

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case

SOURCE = """
export class Feed extends Entity {
  async waitForChange(timeoutMs) { await new Promise((resolve) => setTimeout(resolve, timeoutMs)); return null; }
}
"""
ENTITY = "Feed/site:a:busy"
REBALANCE_TIMEOUT_S = 50


def replace_host(call_duration_ms: int) -> tuple[bool, dict[str, int]]:
    """Return whether both new hosts get at least 4 of the site's 24 partitions, and the count of each owner."""
    with start_fleet({"a": 3, "b": 3, "c": 3}, ["--set", "cluster.group_partitions_per_host=8"], SOURCE) as fleet:
        cluster, observer, is_stopped = fleet.cluster, fleet.list_site_nodes("b")[0], threading.Event()

        def start_calls() -> None:
            while not is_stopped.wait(0.5):
                fleet.executor.submit(cluster.call_method, ENTITY, "waitForChange", call_duration_ms, target=observer)

        threading.Thread(target=start_calls, daemon=True).start()
        try:
            time.sleep(4)
            fleet.kill_nodes([cluster.get_location(ENTITY, observer)["owner"]])
            new_hosts = [fleet.add_node("a"), fleet.add_node("a")]
            count_partitions = lambda: time.sleep(0.3) or Counter(fleet.get_owners(observer, "a").values())
            is_balanced = poll_until(lambda: min(map(count_partitions().__getitem__, new_hosts)) >= 4, REBALANCE_TIMEOUT_S)
            require_condition(all(map(fleet.is_running, new_hosts)), "a new host has exited")
            return is_balanced, dict(count_partitions())
        finally:
            is_stopped.set()


def check_case() -> Verdict:
    is_control_balanced, control_counts = replace_host(1)
    require_condition(is_control_balanced, f"control: partitions of site a {control_counts}")
    is_balanced, counts = replace_host(8000)
    return Verdict(
        is_balanced,
        f"partitions of site a up to {REBALANCE_TIMEOUT_S} s after node-10 and node-11 were added: {counts} "
        f"(control: {control_counts})",
    )


run_case(check_case)
