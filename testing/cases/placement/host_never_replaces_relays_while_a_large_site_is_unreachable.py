"""A host that cannot reach one nearby site must replace its failed relays with reachable ones, whatever that site's size.

Trigger: an ordinary fault. The links between one host and one of its five nearest sites fail, while its coordinator still
reaches that site. The site has 15 or more relays. Two other relays of the host then restart by
SIGTERM, one after the other.
Got: the host records no new ensemble for as long as the links are down, although 11 relays in six sites are reachable. It keeps
the unreachable member and both stopped processes, so after the second restart every call to its entities gets 503 `no_quorum`.
Two members still hear it, so nothing fails over. `pindb status` shows every node active, every partition served and five relays,
and `pindb recovery list` is empty. With 4 relays in that site (the control), no call fails.
Cause: crates/protocol/src/writer/membership.rs. `poll_recordable` needs a lease from every new member, and `select_by_site`
(crates/cluster/src/placement/relay_selection.rs) always takes one from the near site. Each attempt lasts `log.relay_timeout_ms`
(800 ms) and excludes that one relay for EXCLUSION_PERIOD (10 s), so with 14 or more candidates the first exclusion expires before
the last candidate has failed. Verified by the site's size (4 passes; 14 passes once and then starves; 16 and 18 starve), and by the
generation in the host's log, which rose from 1 to 76 without a recorded ensemble.
"""
# run: serial

import signal
import time

from fleet_harness import start_fleet
from harness import Verdict, poll_until, require_condition, run_case, wait_until


def measure_outage(relay_count: int) -> tuple[bool, str]:
    """Return whether the host serves after the restarts, and a description."""
    sites = {"a": 2, "b": "r" * relay_count, "c": 2, "d": 2, "e": 2, "f": 2, "g": 2}
    with start_fleet(sites, ["--set", "cluster.group_partitions_per_host=4"]) as fleet:
        cluster = fleet.cluster
        host = next(node for node in fleet.list_site_nodes("a") if not fleet.get_nodes(node)[node]["is_coordinator"])
        list_relays = lambda: fleet.get_nodes(host)[host]["relays"]
        has_near_relays = lambda: len(list_relays()) == 5 and "b" in map(fleet.get_site, list_relays())
        wait_until(has_near_relays, f"{host} to have a relay in site b", 30)
        entities = (f"Ledger/site:a:entity-{index}" for index in range(100))
        entity = next(entity for entity in entities if cluster.get_location(entity, host)["owner"] == host)
        append_value = lambda: cluster.call_method(entity, "appendValue", 1, target=host, timeout_s=3)
        append_value().require_success()

        fleet.set_node_faults({host: {"blocked_nodes": fleet.list_site_nodes("b")}})
        is_replaced = poll_until(lambda: "b" not in map(fleet.get_site, list_relays()), 18)
        require_condition(append_value().status == 200, "the link failure alone stopped the writes")
        for relay in [relay for relay in list_relays() if fleet.get_site(relay) != "b"][:2]:
            fleet.kill_nodes([relay], signal.SIGTERM)
            cluster.restart_node(relay)
            wait_until(lambda: cluster.send_request("GET", "/readyz", target=relay).status == 200, f"{relay} to be ready")
            time.sleep(3)
        start_time = time.monotonic()
        is_serving = poll_until(lambda: append_value().status == 200, 25)
        unowned_count = fleet.get_status(fleet.list_site_nodes("g")[0]).get("unowned_partition_count")
        return is_serving, (
            f"{relay_count} relays in site b: unreachable member replaced within 18 s: {is_replaced}; "
            f"{time.monotonic() - start_time:.0f} s after the restarts a write got {append_value()}; "
            f"unowned_partition_count={unowned_count}"
        )


def check_case() -> Verdict:
    is_control_serving, control = measure_outage(4)
    require_condition(is_control_serving, f"control: {control}")
    is_serving, observation = measure_outage(18)
    return Verdict(is_serving, f"{observation} (control: {control})")


run_case(check_case)
