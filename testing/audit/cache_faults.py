"""Faults of every node's disk cache at once, so that no owner or successor is spared. Generators, as in faults.py."""

import os
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path

from cluster_faults import kill_nodes
from faults import Fault, FaultFunction, Victims
from feed_workload import ARCHIVE_WAIT_SECONDS
from local_cluster import LocalCluster
from standby_faults import get_cache_directory


def list_cache_directories(cluster: LocalCluster) -> list[Path]:
    return [get_cache_directory(cluster, node) for node in cluster.nodes]


def damage_file(path: Path) -> None:
    """Overwrites some bytes, or does what a power loss can do to a file that was not synced."""
    with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        offset, kind = random.randint(0, size), random.choice(["overwrite", "truncate", "zero_tail", "zero_all"])
        if kind == "overwrite":
            for _ in range(8):
                os.pwrite(file.fileno(), random.randbytes(1), random.randrange(max(size, 1)))
        else:
            file.truncate(0 if kind == "zero_all" else offset)
            file.truncate(offset if kind == "truncate" else size)


def damage_directory(directory: Path) -> None:
    for path in list(directory.glob("*")):
        damage_file(path)


def delete_directory(directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)


def save_directory(directory: Path) -> None:
    directory.with_suffix(".old").mkdir()
    with suppress(shutil.Error, FileNotFoundError):
        shutil.copytree(directory, directory.with_suffix(".old"), copy_function=os.link, dirs_exist_ok=True)


def change_caches(cluster: LocalCluster, change_directory: Callable[[Path], None]) -> None:
    """Uses other processes, because here each system call would queue behind the workers for the interpreter's lock."""
    with ProcessPoolExecutor(3, get_context("spawn")) as executor:
        list(executor.map(change_directory, list_cache_directories(cluster)))


def corrupt_running_caches(cluster: LocalCluster, victims: Victims) -> Fault:
    """The owners restore dropped entities from these files, and then a successor does."""
    change_caches(cluster, damage_directory)
    time.sleep(5)
    yield from kill_nodes(cluster, [victims.owner])


def delete_running_caches(cluster: LocalCluster, _victims: Victims) -> Fault:
    change_caches(cluster, delete_directory)
    time.sleep(5)
    yield []


def restart_with_corrupt_caches(cluster: LocalCluster, _victims: Victims) -> Fault:
    cluster.stop_processes(cluster.nodes)
    change_caches(cluster, damage_directory)
    cluster.start_processes(cluster.nodes)
    yield []


def restart_with_old_caches(cluster: LocalCluster, _victims: Victims) -> Fault:
    change_caches(cluster, save_directory)
    time.sleep(ARCHIVE_WAIT_SECONDS)
    cluster.stop_processes(cluster.nodes)
    change_caches(cluster, delete_directory)
    for directory in list_cache_directories(cluster):
        directory.with_suffix(".old").rename(directory)
    cluster.start_processes(cluster.nodes)
    yield []


def restart_with_foreign_caches(cluster: LocalCluster, _victims: Victims) -> Fault:
    """Each node gets the cache of the next one."""
    cluster.stop_processes(cluster.nodes)
    directories = list_cache_directories(cluster)
    for directory in directories:
        directory.mkdir(exist_ok=True)
        directory.rename(directory.with_suffix(".old"))
    for directory, source in zip(directories, [*directories[1:], directories[0]], strict=True):
        source.with_suffix(".old").rename(directory)
    cluster.start_processes(cluster.nodes)
    yield []


CACHE_FAULTS: dict[str, FaultFunction] = {
    fault.__name__: fault
    for fault in (
        corrupt_running_caches,
        delete_running_caches,
        restart_with_corrupt_caches,
        restart_with_old_caches,
        restart_with_foreign_caches,
    )
}
