"""Faults of the busiest entity's standby, each followed by the loss of the owner. They are generators, as in faults.py."""

import os
import random
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from cluster_faults import kill_nodes
from faults import BUSIEST_ENTITY, Fault, FaultFunction, Victims
from feed_workload import ARCHIVE_WAIT_SECONDS
from local_cluster import LocalCluster, wait_until


def wait_for_standby(cluster: LocalCluster) -> tuple[str, str]:
    """Returns the owner and its standby, once the standby has had time to download the partition."""
    location: dict[str, Any] = {}

    def has_standby() -> bool:
        url = cluster.target.urls[cluster.nodes[0]]
        location.update(cluster.send_request("GET", f"{url}/v1/entities/{BUSIEST_ENTITY}/location"))
        return location["standby"] is not None

    wait_until(has_standby, f"a standby of {BUSIEST_ENTITY}")
    time.sleep(3)
    return location["owner"], location["standby"]


def get_cache_directory(cluster: LocalCluster, node: str) -> Path:
    return cluster.get_data_directory(node) / "archive-cache"


def kill_owner_and_standby(cluster: LocalCluster, _victims: Victims) -> Fault:
    yield from kill_nodes(cluster, list(wait_for_standby(cluster)))


def kill_owner_with_wiped_standby(cluster: LocalCluster, _victims: Victims) -> Fault:
    owner, standby = wait_for_standby(cluster)
    # The standby creates and deletes files meanwhile.
    shutil.rmtree(get_cache_directory(cluster, standby), ignore_errors=True)
    yield from kill_nodes(cluster, [owner])


def kill_owner_with_stale_standby(cluster: LocalCluster, _victims: Victims) -> Fault:
    """The standby misses at least one segment, and resumes as the owner dies."""
    owner, standby = wait_for_standby(cluster)
    cluster.send_signal([standby], signal.SIGSTOP)
    time.sleep(ARCHIVE_WAIT_SECONDS)
    cluster.send_signal([standby], signal.SIGCONT)
    yield from kill_nodes(cluster, [owner])


def kill_owner_with_corrupt_standby(cluster: LocalCluster, _victims: Victims) -> Fault:
    """Flips a bit in every 2,000 bytes of each cache file while the standby runs."""
    owner, standby = wait_for_standby(cluster)
    paths = list(filter(Path.is_file, get_cache_directory(cluster, standby).rglob("*")))
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            content = bytearray(file.readall())
            for offset in range(random.randrange(2000), len(content), 2000):
                content[offset] ^= 1
            os.pwrite(file.fileno(), content, 0)
    print(f"Corrupted {len(paths)} cache files of {standby}", flush=True)
    yield from kill_nodes(cluster, [owner])


STANDBY_FAULTS: dict[str, FaultFunction] = {
    fault.__name__: fault
    for fault in (
        kill_owner_and_standby,
        kill_owner_with_wiped_standby,
        kill_owner_with_stale_standby,
        kill_owner_with_corrupt_standby,
    )
}
