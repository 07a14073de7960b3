"""One machine's failed links to the other sites must not cost its site's healthy hosts their relays in other sites.

Trigger: an ordinary fault. A site's coordinator, a node with only the relay role, loses its links to the other sites and keeps those
within its site. A healthy host of that site then restarts by SIGTERM. A host with failed links that is elected later has the same
effect, because it has no log with remote relays left to fail over.
Got: the coordinator keeps its role. All other sites show the whole site as down and its partitions as unowned, while its five
healthy hosts serve them. The restarted host opens a log with all five relays in its own site, although it reaches every remote
relay, gets partitions, and can fail `/readyz`. If the site is then lost, those partitions stay without an owner until an operator
removes the site's nodes and runs `accept-loss`. With the same fault on a node that is not the coordinator (the control), none of this happens.
Cause: crates/cluster/src/membership/election.rs, `follow_coordinator`: a member stays with its coordinator for as long as that
answers, and adopts its `SiteView`. `Peers::build_site_view` (peers.rs) marks every other site unreachable on that one node's evidence,
so `Selection::iter_candidates` has no remote relay. A coordinator never resigns for lack of peers. The states and ensembles were
verified in `/v1/nodes`, and the code was read.
"""
# run: serial

import signal
import time
from collections import Counter

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case, wait_until

ENTITIES = [f"Ledger/site:a:entity-{index}" for index in range(60)]


def cut_off_relay(is_coordinator: bool) -> tuple[bool, str]:
    """Return whether the restarted host has remote relays and the site fails over, and a description."""
    sites = {"a": "rbbbbb", "b": 2, "c": 2, "d": 2, "e": 2}
    with start_fleet(sites, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster, inside = fleet.cluster, fleet.list_site_nodes("a")
        outside = [node for node in fleet.nodes if node not in inside]
        relay, host = inside[0], inside[-1]

        # The node that starts first becomes the coordinator.
        first_node = relay if is_coordinator else inside[1]
        fleet.kill_nodes(inside, signal.SIGTERM)
        cluster.restart_node(first_node)
        wait_until(lambda: fleet.get_nodes(first_node).get(first_node, {}).get("is_coordinator"), "the election")
        for node in inside:
            if node != first_node:
                cluster.restart_node(node)
        is_at_home = lambda: time.sleep(0.3) or set(fleet.get_owners(outside[0], "a").values()) <= set(inside)
        wait_until(is_at_home, "the partitions of site a to return", 40)

        fleet.set_node_faults({relay: {"blocked_nodes": outside}})
        time.sleep(5)
        fleet.kill_nodes([host], signal.SIGTERM)
        cluster.restart_node(host)
        has_partitions = lambda: time.sleep(0.3) or host in fleet.get_owners(host, "a").values()
        wait_until(has_partitions, f"{host} to get partitions of site a", 40)
        relay_sites = dict(fleet.count_relay_sites(fleet.get_nodes(host)[host]))
        states = Counter(node["state"] for node in fleet.get_nodes(outside[0]).values() if node["id"] in inside[1:])
        readiness = cluster.send_request("GET", "/readyz", target=host).status

        fleet.kill_nodes(inside)
        responses = Counter()

        def are_all_served() -> bool:
            append_value = lambda entity: cluster.call_method(entity, "appendValue", 1, target=outside[0], timeout_s=3)
            responses.clear()
            responses.update(map(repr, fleet.executor.map(append_value, ENTITIES)))
            return set(responses) == {"200"}

        is_served = poll_until(are_all_served, 15)
        return is_served and max(relay_sites.values()) <= 2, (
            f"the site's healthy hosts look {dict(states)} from site b; {host} has relays {relay_sites} and /readyz "
            f"{readiness}; after the site's loss: {dict(responses)}"
        )


def check_case() -> Verdict:
    is_control_correct, control = cut_off_relay(is_coordinator=False)
    require_condition(is_control_correct, f"control: {control}")
    is_correct, observation = cut_off_relay(is_coordinator=True)
    return Verdict(is_correct, f"{observation} (control: {control})")


run_case(check_case)
