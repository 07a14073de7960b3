"""A site that is cut off from four others must lose its partitions, and its later loss must need no operator.

Trigger: two ordinary faults that overlap. A site of six nodes loses its links to the four other sites and still reaches the object
store, which fails for the first 5 s. A store that answers in 2 s has the same effect on some hosts.
Got: most of that site's hosts replace all remote relays by five in their own site, and keep their partitions, also those of the
default group. The other twelve nodes answer 503 `no_owner` for those entities for as long as the links are down. If the site then
stops, its logs have no relay elsewhere, so every recovery is blocked until an operator removes the site's nodes and runs `accept-loss`.
Without the store's outage (the control), every entity is served by the other sites within seconds, before and after the site stops.
Cause: the remote relays need a read and a put to close a log, and the host needs one put to drop them, so after the outage the host
wins. `Selection::select_by_site` (crates/cluster/src/placement/relay_selection.rs) lifts its limit of two relays in a site when
fewer than two other sites are reachable, not when fewer than two exist, so a minority of a five-site cluster acts as in a cluster
of two sites. Nothing later makes it give its partitions up. The ensembles were verified in `/v1/nodes`, and the rest was read.
"""
# run: serial

import time
from collections import Counter

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case, wait_until

ENTITIES = [f"Ledger/entity-{index}" for index in range(60)]


def cut_off_site(store_outage_s: float) -> tuple[bool, str]:
    """Return whether the other sites serve every entity after the cut and after the site's loss, and a description."""
    sites = {"a": 6, "b": 3, "c": 3, "d": 3, "e": 3}
    with start_fleet(sites, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster, inside = fleet.cluster, fleet.list_site_nodes("a")
        outside = [node for node in fleet.nodes if node not in inside]
        responses = Counter()

        def are_all_served() -> bool:
            append_value = lambda entity: cluster.call_method(entity, "appendValue", 1, target=outside[0], timeout_s=3)
            responses.clear()
            responses.update(map(repr, fleet.executor.map(append_value, ENTITIES)))
            return set(responses) == {"200"}

        has_five_sites = lambda node: len(fleet.count_relay_sites(node)) == 5
        wait_until(lambda: all(map(has_five_sites, fleet.get_nodes(outside[0]).values())), "ensembles in five sites", 30)
        wait_until(are_all_served, "the first writes")
        cluster.set_faults("/object-store", error_fraction=1 if store_outage_s else 0)
        fleet.set_node_faults({node: {"blocked_nodes": outside if node in inside else inside} for node in fleet.nodes})
        time.sleep(store_outage_s)
        cluster.set_faults("/object-store", latency_ms=20)
        is_served_in_cut = poll_until(are_all_served, 25)
        nodes = fleet.get_nodes(inside[0])
        holders = [dict(fleet.count_relay_sites(nodes[node])) for node in inside if nodes[node]["partition_count"]]
        description = f"site cut off: {dict(responses)}, relay sites of its hosts with partitions: {holders}"
        fleet.kill_nodes(inside)
        is_served_after_loss = poll_until(are_all_served, 25)
        return is_served_in_cut and is_served_after_loss, f"{description}; site stopped: {dict(responses)}"


def check_case() -> Verdict:
    is_control_served, control = cut_off_site(0)
    require_condition(is_control_served, f"control: {control}")
    is_served, observation = cut_off_site(5)
    return Verdict(is_served, f"{observation} (control: all served)")


run_case(check_case)
