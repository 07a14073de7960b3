"""Runs scenarios one after another. A scenario is a fault, a burst, or `BURST+FAULT` for a fault during a burst."""

import itertools
import random
import time
from contextlib import ExitStack

from bursts import BURSTS, run_burst
from cache_faults import CACHE_FAULTS
from client import Target
from cluster_faults import CLUSTER_FAULTS, UPGRADES
from copy_faults import COPY_FAULTS
from faults import BUSIEST_ENTITY, FAULT_SECONDS, FAULTS, Victims
from local_cluster import LocalCluster, wait_until
from record import UNKNOWN, Event, Recorder
from standby_faults import STANDBY_FAULTS

# The previous version runs for this long before an upgrade, so that it writes segments and checkpoints.
UPGRADE_DELAY_SECONDS = 35
REMOTE_BURST_INTERVAL_SECONDS = 10
ALL_FAULTS = FAULTS | CLUSTER_FAULTS | STANDBY_FAULTS | CACHE_FAULTS | COPY_FAULTS
SCENARIOS = [
    *ALL_FAULTS,
    *BURSTS,
    "fast_calls+restart_owner_gracefully",
    "entity_overload+kill_owner_and_two_relays",
    "forwarded_entity_overload+pause_owner",
    "host_overload+drain_owner",
    "forwarded_host_overload+kill_site",
]


def is_healthy(cluster: LocalCluster) -> bool:
    """Returns whether every node is ready and has five relays, so that two faults never add up to a third lost disk."""
    if not cluster.are_nodes_ready():
        return False
    try:
        status = cluster.send_request("GET", f"{cluster.target.urls[random.choice(cluster.nodes)]}/v1/status")
    except OSError:
        return False
    return not status["unowned_partition_count"] and all(
        node["state"] == "active" and len(node["relays"]) == 5 for node in status["nodes"]
    )


def inject_fault(cluster: LocalCluster, name: str, victims: Victims) -> None:
    for nodes_without_quorum in (ALL_FAULTS | UPGRADES)[name](cluster, victims):
        event = Event(
            "fault", BUSIEST_ENTITY, name, start=time.monotonic(), arguments=vars(victims), result=nodes_without_quorum
        )
        time.sleep(FAULT_SECONDS)
        event.end = time.monotonic()
        cluster.recorder.add_event(event)


def run_local_scenarios(cluster: LocalCluster, names: list[str]) -> None:
    """Runs the scenarios of `names` in order. Stops, and records that, if the cluster does not recover from one."""
    for name in names:
        time.sleep(UPGRADE_DELAY_SECONDS if name in UPGRADES else 1.5)
        start = time.monotonic()
        try:
            location = cluster.send_request(
                "GET", f"{cluster.target.urls[cluster.nodes[0]]}/v1/entities/{BUSIEST_ENTITY}/location"
            )
            victims = Victims(location["owner"], random.sample(location["relays"], len(location["relays"])))
            with ExitStack() as stack:
                for part in name.split("+"):
                    if part in BURSTS:
                        burst = run_burst(cluster.target, cluster.recorder, part, victims.owner, has_fault=part != name)
                        stack.enter_context(burst)
                    else:
                        inject_fault(cluster, part, victims)
            wait_until(lambda: is_healthy(cluster), "a healthy cluster")
        except OSError as error:
            message = f"after {name}: {error}; exited nodes: {list(filter(cluster.has_exited, cluster.nodes))}"
            cluster.recorder.add_event(
                Event("availability", start=start, end=time.monotonic(), outcome=UNKNOWN, message=message)
            )
            return
        print(f"{start:.1f} {name} on {victims.owner}: healthy after {time.monotonic() - start:.1f} s", flush=True)


def run_remote_scenarios(target: Target, recorder: Recorder, fault_seconds: float) -> None:
    """Runs each burst once without a fault, and then repeatedly during the operator's faults."""
    nodes = list(target.urls)
    for name in BURSTS:
        with run_burst(target, recorder, name, random.choice(nodes), has_fault=False):
            print(f"{time.strftime('%X')} {name}: inject no fault yet", flush=True)
    print(f"{time.strftime('%X')} Inject faults now, and end them within {fault_seconds} s.", flush=True)
    deadline = time.monotonic() + fault_seconds
    for name, owner in zip(itertools.cycle(BURSTS), itertools.cycle(nodes)):
        if time.monotonic() > deadline:
            return
        with run_burst(target, recorder, name, owner, has_fault=True):
            print(f"{time.strftime('%X')} {name} on {owner}", flush=True)
        time.sleep(max(0, min(REMOTE_BURST_INTERVAL_SECONDS, deadline - time.monotonic())))
