"""The faults of a local audit. Each is aimed at the owner of the busiest entity and at its relays.

A fault is a generator: it injects, yields the nodes that cannot reach a quorum meanwhile, and then repairs.
"""

import os
import random
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from urllib.error import HTTPError

from ledger_workload import LEDGER_NAMES
from lifecycle_workload import DOCUMENTS
from local_cluster import OBJECT_STORE, LocalCluster

FAULT_SECONDS = 3.0
# Three times cluster.rebalance_delay_ms.
SATURATION_SECONDS = 30
BUSIEST_ENTITY = f"Ledger/{LEDGER_NAMES[0]}"
Fault = Iterator[list[str]]


@dataclass
class Victims:
    owner: str
    relays: list[str]

    @property
    def owner_and_two_relays(self) -> list[str]:
        return [self.owner, *self.relays[:2]]

    def choose_two_disks(self) -> list[str]:
        """The owner is a relay of other logs, so a third lost disk would exceed what P1 promises for those."""
        return random.choice([self.relays[:2], self.relays[:2], [self.owner, self.relays[0]]])


FaultFunction = Callable[[LocalCluster, Victims], Fault]


def kill_owner(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.stop_processes([victims.owner])
    yield []
    cluster.start_processes([victims.owner])


def kill_all_processes(cluster: LocalCluster, _victims: Victims) -> Fault:
    cluster.stop_processes([OBJECT_STORE, *cluster.nodes])
    cluster.start_processes([OBJECT_STORE, *cluster.nodes])
    yield []


def kill_fastest_replicas(cluster: LocalCluster, victims: Victims) -> None:
    """Cuts off two relays first, so that the latest acknowledged writes survive on one relay only."""
    cluster.set_node_faults([victims.owner], blocked_nodes=victims.relays[3:])
    time.sleep(0.3)
    cluster.stop_processes(victims.owner_and_two_relays)
    cluster.set_node_faults([victims.owner])


def restart_with_empty_disks(cluster: LocalCluster, victims: Victims) -> Fault:
    kill_fastest_replicas(cluster, victims)
    for node in victims.choose_two_disks():
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_processes(victims.owner_and_two_relays)
    yield []


def restart_with_old_disks(cluster: LocalCluster, victims: Victims) -> Fault:
    directories = [cluster.get_data_directory(node) for node in victims.choose_two_disks()]
    for directory in directories:
        # A running node may delete a file during the copy, which still copies all other files.
        with suppress(shutil.Error):
            shutil.copytree(directory, directory.with_suffix(".old"))
    time.sleep(1)
    kill_fastest_replicas(cluster, victims)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".old").rename(directory)
    cluster.start_processes(victims.owner_and_two_relays)
    yield []


def restart_with_corrupt_disks(cluster: LocalCluster, victims: Victims) -> Fault:
    kill_fastest_replicas(cluster, victims)
    for node in victims.relays[:2]:
        for path in cluster.get_data_directory(node).glob("relay/data-*"):
            with path.open("r+b") as file:
                for _ in range(8):
                    file.seek(random.randint(0, max(0, path.stat().st_size - 16)))
                    file.write(random.randbytes(16))
    cluster.start_processes(victims.owner_and_two_relays)
    yield []


def kill_owner_and_two_relays(cluster: LocalCluster, victims: Victims) -> Fault:
    kill_fastest_replicas(cluster, victims)
    yield []
    cluster.start_processes(victims.owner_and_two_relays)


def pause_owner(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.send_signal([victims.owner], signal.SIGSTOP)
    yield []
    cluster.send_signal([victims.owner], signal.SIGCONT)


def pause_for_about_one_lease(cluster: LocalCluster, node: str) -> None:
    """After 250 ms a relay uploads the log's tail and successors read it. The failure timeout is 550 ms."""
    cluster.send_signal([node], signal.SIGSTOP)
    time.sleep(random.uniform(0.3, 0.9))
    cluster.send_signal([node], signal.SIGCONT)


def pause_six_nodes_briefly(cluster: LocalCluster, victims: Victims) -> Fault:
    for node in [victims.owner, *victims.relays]:
        pause_for_about_one_lease(cluster, node)
    yield []


def kill_owner_after_brief_pause(cluster: LocalCluster, victims: Victims) -> Fault:
    """The tail that was uploaded during the pause lacks the writes that the owner acknowledges after it."""
    pause_for_about_one_lease(cluster, victims.owner)
    time.sleep(random.choice([0, 0.2, 1, 5]))
    yield from kill_owner_and_two_relays(cluster, victims)


def kill_owner_after_brief_partition(cluster: LocalCluster, victims: Victims) -> Fault:
    """Unlike a paused owner, this one still accepts calls and uploads segments while a relay uploads its tail."""
    cluster.set_node_faults([victims.owner], blocked_nodes=victims.relays[: random.randint(2, 5)])
    time.sleep(random.uniform(0.3, 0.9))
    cluster.set_node_faults([victims.owner])
    time.sleep(random.choice([0, 0.2, 1]))
    yield from kill_owner(cluster, victims)


def pause_three_relays(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.send_signal(victims.relays[:3], signal.SIGSTOP)
    yield []
    cluster.send_signal(victims.relays[:3], signal.SIGCONT)


def isolate_owner_with_slow_clock(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_node_faults([victims.owner], isolated=True, wall_clock_offset_ms=-600_000)
    yield [victims.owner]
    cluster.set_node_faults([victims.owner])


def partition_owner_with_two_relays(cluster: LocalCluster, victims: Victims) -> Fault:
    minority = victims.owner_and_two_relays
    cluster.set_node_faults(minority, blocked_nodes=[node for node in cluster.nodes if node not in minority])
    yield minority
    cluster.set_node_faults(minority)


def delay_outgoing_messages(cluster: LocalCluster, victims: Victims) -> Fault:
    """The owner's messages arrive only after the failover."""
    cluster.set_node_faults([victims.owner], delay_ms=int(FAULT_SECONDS * 1000))
    yield []
    cluster.set_node_faults([victims.owner])


def drop_outgoing_messages(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_node_faults(
        [victims.owner], blocked_recipients=[node for node in cluster.nodes if node != victims.owner]
    )
    yield [victims.owner]
    cluster.set_node_faults([victims.owner])


def drop_incoming_messages(cluster: LocalCluster, victims: Victims) -> Fault:
    other_nodes = [node for node in cluster.nodes if node != victims.owner]
    cluster.set_node_faults(other_nodes, blocked_recipients=[victims.owner])
    yield [victims.owner]
    cluster.set_node_faults(other_nodes)


def skew_clocks(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_node_faults([victims.owner], wall_clock_offset_ms=-3_600_000)
    cluster.set_node_faults(victims.relays[:2], wall_clock_offset_ms=20_000)
    yield []
    cluster.set_node_faults(victims.owner_and_two_relays)


def refuse_disk_writes(cluster: LocalCluster, victims: Victims) -> Fault:
    """Every file write fails, as on a full copy-on-write file system. A relay needs a restart after that."""
    for node in victims.owner_and_two_relays:
        resource.prlimit(cluster.processes[node]["pid"], resource.RLIMIT_FSIZE, (0, 0))
    yield []
    cluster.stop_processes(victims.owner_and_two_relays)
    cluster.start_processes(victims.owner_and_two_relays)


def stall_three_disks(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_node_faults(victims.relays[:3], fsync_delay_ms=1500)
    time.sleep(1)
    yield from kill_owner(cluster, victims)
    cluster.set_node_faults(victims.relays[:3])


def drain_owner(cluster: LocalCluster, victims: Victims) -> Fault:
    url = f"{cluster.target.urls[victims.relays[0]]}/v1/nodes/{victims.owner}/drain"
    cluster.send_request("PUT", url)
    yield []
    cluster.send_request("DELETE", url)


def restart_owner_gracefully(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.stop_processes([victims.owner], signal.SIGTERM)
    cluster.start_processes([victims.owner])
    yield []


def move_entities(cluster: LocalCluster, victims: Victims) -> Fault:
    for entity in [BUSIEST_ENTITY, *random.sample(DOCUMENTS, 2)]:
        # A refused move breaks no promise.
        with suppress(HTTPError):
            url = f"{cluster.target.urls[victims.owner]}/v1/entities/{entity}/pin"
            cluster.send_request("PUT", url, {"node": random.choice(victims.relays)})
            cluster.send_request("DELETE", url)
    yield []


def saturate_owner(cluster: LocalCluster, victims: Victims) -> Fault:
    """Confines the owner to one busy core. It moves partitions away if the machine's other cores are idle enough."""
    cores, pid = list(map(str, os.sched_getaffinity(0))), str(cluster.processes[victims.owner]["pid"])
    # `taskset` also fails if a thread ends meanwhile.
    subprocess.run(["taskset", "-apc", cores[-1], pid], capture_output=True, check=False)
    spin_command = ["taskset", "-c", cores[-1], "nice", "-n", "19", "sh", "-c", "while :; do :; done"]
    with suppress(subprocess.TimeoutExpired):
        subprocess.run(spin_command, timeout=SATURATION_SECONDS, check=True)
    subprocess.run(["taskset", "-apc", ",".join(cores), pid], capture_output=True, check=False)
    yield []


def kill_owner_during_store_errors(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_object_store_faults(error_fraction=0.15, lost_response_fraction=0.2, latency_ms=10, latency_p99_ms=300)
    time.sleep(2)
    yield from kill_owner(cluster, victims)
    cluster.set_object_store_faults()


def drain_owner_during_store_errors(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_object_store_faults(lost_response_fraction=0.3)
    yield from drain_owner(cluster, victims)
    cluster.set_object_store_faults()


def kill_owner_during_backpressure(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.set_object_store_faults(max_puts_per_second=1)
    time.sleep(12)
    yield from kill_owner(cluster, victims)
    cluster.set_object_store_faults()


def kill_owner_during_store_outage(cluster: LocalCluster, victims: Victims) -> Fault:
    cluster.stop_processes([OBJECT_STORE])
    time.sleep(2)
    yield from kill_owner(cluster, victims)
    cluster.start_processes([OBJECT_STORE])


FAULTS: dict[str, FaultFunction] = {
    fault.__name__: fault
    for fault in (
        kill_owner,
        kill_owner_and_two_relays,
        kill_all_processes,
        restart_with_empty_disks,
        restart_with_old_disks,
        restart_with_corrupt_disks,
        pause_owner,
        pause_six_nodes_briefly,
        kill_owner_after_brief_pause,
        kill_owner_after_brief_partition,
        pause_three_relays,
        isolate_owner_with_slow_clock,
        partition_owner_with_two_relays,
        delay_outgoing_messages,
        drop_outgoing_messages,
        drop_incoming_messages,
        skew_clocks,
        refuse_disk_writes,
        stall_three_disks,
        drain_owner,
        restart_owner_gracefully,
        move_entities,
        saturate_owner,
        kill_owner_during_store_errors,
        drain_owner_during_store_errors,
        kill_owner_during_backpressure,
        kill_owner_during_store_outage,
    )
}
