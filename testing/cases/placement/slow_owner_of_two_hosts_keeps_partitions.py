"""An owner whose network is slow must lose its partitions also if only one other host exists.

Trigger: an ordinary fault. Two hosts use five relay-only nodes, and each message that one host sends is delayed by 300 ms.
    The control has three hosts.
Got: the slow host keeps its partitions, and nothing is reported.
Cause: `find_evidence` in the slow-node detector needs `MIN_WITNESS_COUNT` other hosts, although five relays observe both. Read.
"""
# run: serial

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SITES = "abcdef"
ENTITIES = [f"Ledger/site:a:{index}" for index in range(24)]
SLOW_NODE = "node-1"


def create_topology(host_count: int) -> str:
    round_trips_ms = [[0 if first == second else 10 for second in SITES] for first in SITES]
    hosts = '[[node]]\nsite = "a"\nroles = ["host"]\n' * host_count
    relays = "".join(f'[[node]]\nsite = "{site}"\nroles = ["relay"]\n' for site in SITES[1:])
    return f"sites = {list(SITES)}\nround_trip_ms = {round_trips_ms}\n{hosts}{relays}"


def write_entities(cluster: Cluster, duration_s: float) -> None:
    end_time = time.monotonic() + duration_s

    def write_entity(entity: str) -> None:
        while time.monotonic() < end_time:
            cluster.call_method(entity, "appendValue", 1, target="node-2")
            time.sleep(0.2)

    with ThreadPoolExecutor(len(ENTITIES)) as executor:
        list(executor.map(write_entity, ENTITIES))


def count_entities_on_slow_host(host_count: int) -> int:
    with start_cluster(topology=create_topology(host_count)) as cluster:

        def count_entities() -> int:
            return sum(cluster.get_location(entity, "node-2")["owner"] == SLOW_NODE for entity in ENTITIES)

        write_entities(cluster, 4)
        require_condition(count_entities() > 0, f"{SLOW_NODE} owns no entity before the fault")
        cluster.set_faults(f"/nodes/{SLOW_NODE}", delay_ms=300)
        write_entities(cluster, 20)
        return count_entities()


def check_case() -> Verdict:
    require_condition(count_entities_on_slow_host(3) == 0, "with three hosts, the slow one kept entities")
    entity_count = count_entities_on_slow_host(2)
    return Verdict(entity_count == 0, f"after 20 s, the slow host of two still owns {entity_count} of {len(ENTITIES)} entities")


if __name__ == "__main__":
    run_case(check_case)
