"""An entity that is pinned to a site must move there while the site has healthy hosts.

Trigger: an ordinary fault. One of the target site's four hosts is slow, and so on probation.
Got: 2 to 6 of 16 `PUT .../pin {"site": "b"}` requests end with 504 "is pinned, but has not moved yet". Those entities
stay in their old site for as long as the host is slow, plus its probation of up to 32 minutes, while three healthy hosts of the
site accept the other pins within 2 s.
Cause: crates/cluster/src/placement/host_policy.rs, `Policy::apply_pin`, picks one successor by a fixed hash among
`get_home_hosts`, which includes hosts on probation. That host refuses (`get_receiving_log`), and `execute_actions` drops the
refusals that `move_partitions` returns, so each round asks the same host. `plan_returns` has a rotation for this; pins have none.
Read, and consistent with the share of stuck pins.
"""

# run: serial

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case, wait_until

ENTITY_COUNT = 16
MOVE_TIMEOUT_S = 30


def check_case() -> Verdict:
    with start_fleet({"a": 4, "b": 4, "c": 3}, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster = fleet.cluster

        def list_unmoved_entities(prefix: str) -> list[str]:
            """Pin ENTITY_COUNT entities of site a to site b, and return those outside it after MOVE_TIMEOUT_S."""
            entities = [f"Ledger/site:a:{prefix}-{index}" for index in range(ENTITY_COUNT)]
            for entity in entities:
                cluster.call_method(entity, "appendValue", 1).require_success()
                cluster.send_request("PUT", f"/v1/entities/{entity}/pin", {"site": "b"}, timeout_s=0.5)
            pinned_names = {pin["name"] for pin in fleet.get_status("node-1")["pins"]}
            entities = [entity for entity in entities if entity.partition("/")[2] in pinned_names]
            require_condition(len(entities) >= ENTITY_COUNT - 2, f"only {len(entities)} pins were stored")
            get_owner = lambda entity: cluster.get_location(entity).get("owner")
            list_unmoved = lambda: [entity for entity in entities if get_owner(entity) not in fleet.list_site_nodes("b")]
            poll_until(lambda: not list_unmoved(), MOVE_TIMEOUT_S)
            return list_unmoved()

        unmoved = list_unmoved_entities("control")
        require_condition(not unmoved, f"control: {unmoved} did not move without a slow host")
        nodes = fleet.get_nodes("node-1")
        slow_host = next(node for node in fleet.list_site_nodes("b") if not nodes[node]["is_coordinator"])
        fleet.set_node_faults({slow_host: {"delay_ms": 200}})
        wait_until(lambda: fleet.get_nodes("node-1")[slow_host]["partition_count"] == 0, "the probation", 30)
        unmoved = list_unmoved_entities("entity")
        states = {node: fleet.get_nodes("node-1")[node]["state"] for node in fleet.list_site_nodes("b")}
        require_condition(set(states.values()) == {"active"}, f"site b is not up: {states}")
        return Verdict(
            not unmoved,
            f"with {slow_host} on probation, {len(unmoved)} of {ENTITY_COUNT} entities that are pinned to site b were "
            f"outside it after {MOVE_TIMEOUT_S} s: {unmoved} (control: 0)",
        )


run_case(check_case)
