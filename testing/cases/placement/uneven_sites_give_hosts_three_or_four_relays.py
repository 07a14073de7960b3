"""With seven healthy nodes, each host must have five relays, so that it keeps its quorum through the loss of two.

Trigger: plain use. The nodes are spread unevenly over three sites, here 5, 1 and 1. By the same rule, the single host of 6, 6
and 1 nodes has four relays.
Got: the five hosts of the large site have four relays, and the other two have three, permanently, while `pindb status` reports
nothing. A host with three relays needs all of them for each write. While the object store is down, the crash of one relay stops
its writes with `no_quorum`; with 3, 2 and 2 nodes (the control) the writes continue. The alert PindbRelaysDegraded, whose runbook
excepts only clusters of four or five nodes, can never clear.
Cause: crates/cluster/src/placement/relay_selection.rs, `Selection::select_by_site`: with two other sites, `site_limit` is 2 even if
that leaves vacancies. docs/internals/placement.md states the limit, but not that it outranks the count of five. Verified by the
ensembles in `/v1/nodes`.
"""

# run: serial

import time

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case


def check_relays(sites: dict[str, int]) -> tuple[bool, str]:
    """Return whether all hosts have five relays and a host of site b survives one relay's crash, and a description."""
    with start_fleet(sites, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster, entity = fleet.cluster, "Ledger/site:b:entity"
        count_relays = lambda: [len(node["relays"]) for node in fleet.get_nodes("node-1").values()]
        has_five_relays = poll_until(lambda: set(count_relays()) == {5}, 20)
        relay_counts, location = count_relays(), cluster.get_location(entity)
        cluster.call_method(entity, "appendValue", 1, target=location["owner"]).require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        fleet.kill_nodes([next(relay for relay in location["relays"] if fleet.get_site(relay) == "a")])
        time.sleep(3)
        response = cluster.call_method(entity, "appendValue", 2, target=location["owner"], timeout_s=3)
        description = f"nodes {sites}: relay counts {relay_counts}; write with one relay and the store down: {response}"
        return has_five_relays and response.status == 200, description


def check_case() -> Verdict:
    is_control_correct, control = check_relays({"a": 3, "b": 2, "c": 2})
    require_condition(is_control_correct, f"control: {control}")
    is_correct, observation = check_relays({"a": 5, "b": 1, "c": 1})
    return Verdict(is_correct, f"{observation} (control: {control})")


run_case(check_case)
