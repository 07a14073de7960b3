"""A slow host in a site of healthy hosts must hand its partitions over, whichever node of the site starts first.

Trigger: an ordinary fault. One of a site's four machines delays its messages by 300 ms. The site's nodes restart, as after a power
failure, and the slow one starts first, so it becomes the site's coordinator.
Got: it never hands its partitions over, and rebalancing gives it a full share. Each write to them takes about 326 ms, against 26 ms
on its neighbours. The other sites measure this site as 300 ms farther than it is. Only hosts that use it as a relay can report it.
If the same machine starts last (the control), it is on probation as a host within seconds.
Cause: the distance that `SlowNodeDetector::handle_latencies` (crates/cluster/src/slow_nodes/detector.rs) subtracts is the round
trip that the site's coordinator measures (crates/cluster/src/membership/peers.rs), so it includes the coordinator's own delay.
Nothing replaces a slow coordinator. Verified by `round_trips_ms` in `/v1/status`; the subtraction was read.
"""
# run: serial

import statistics
import time

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case, wait_until

DELAY_MS = 300
PROBATION_TIMEOUT_S = 35


def check_case() -> Verdict:
    sites = {"a": 4, "b": 2, "c": 2, "d": 2, "e": 2, "f": 2}
    with start_fleet(sites, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster, observer = fleet.cluster, fleet.list_site_nodes("b")[0]
        slow_host, *healthy_hosts = fleet.list_site_nodes("a")
        fleet.set_node_faults({slow_host: {"delay_ms": DELAY_MS}})

        def is_on_probation() -> bool:
            time.sleep(0.3)
            reports = fleet.get_status(observer).get("slow_nodes", [])
            return any((report["node"], report["symptom"]) == (slow_host, "host") for report in reports)

        def restart_site(first_node: str) -> None:
            fleet.kill_nodes(fleet.list_site_nodes("a"))
            wait_until(lambda: not is_on_probation(), "the reports of the stopped processes to end")
            time.sleep(3)
            cluster.restart_node(first_node)
            is_coordinator = lambda: fleet.get_nodes(first_node).get(first_node, {}).get("is_coordinator")
            wait_until(is_coordinator, f"{first_node} to become the coordinator")
            for node in fleet.list_site_nodes("a"):
                if node != first_node:
                    cluster.restart_node(node)

        restart_site(healthy_hosts[0])
        require_condition(poll_until(is_on_probation, PROBATION_TIMEOUT_S), "control: no probation as a plain member")
        restart_site(slow_host)
        has_probation = poll_until(is_on_probation, PROBATION_TIMEOUT_S)
        status = fleet.get_status(observer)
        partition_counts = {node["id"]: node["partition_count"] for node in status["nodes"] if node["site"] == "a"}
        latencies_ms = {}
        for entity in (f"Ledger/site:a:entity-{index}" for index in range(24)):
            owner = cluster.get_location(entity, observer).get("owner", observer)
            cluster.call_method(entity, "appendValue", 1, target=owner)
            start_time = time.monotonic()
            cluster.call_method(entity, "appendValue", 2, target=owner)
            latencies_ms.setdefault(owner, []).append(1000 * (time.monotonic() - start_time))
        medians_ms = {owner: round(statistics.median(values)) for owner, values in sorted(latencies_ms.items())}
        return Verdict(
            has_probation,
            f"{slow_host} on probation within {PROBATION_TIMEOUT_S} s: {has_probation} (control: True); partitions "
            f"{partition_counts}; median write in ms {medians_ms}; round trip from site b to site a (10 ms) "
            f"{status['round_trips_ms'].get('a')}",
        )


run_case(check_case)
