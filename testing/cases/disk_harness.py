"""A cluster whose nodes each have an ext4 image as their data directory, so that one disk can be stalled or filled.

It needs root, `unshare`, `mkfs.ext4` and a loop device. The mounts exist only in the case's own mount namespace.
"""

import collections
import contextlib
import fcntl
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness import Cluster, Response, require_condition, start_cluster

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
NAMESPACE_VARIABLE = "PINDB_CASE_HAS_MOUNT_NAMESPACE"
IMAGE_BYTES = 5 << 30  # Sparse. The disk cache needs 3 GiB of free space.
MAX_STALL_S = 110


def enter_mount_namespace() -> None:
    """Run this script again in a private mount namespace."""
    if NAMESPACE_VARIABLE not in os.environ and os.geteuid() == 0 and (unshare := shutil.which("unshare")):
        os.execve(unshare, [unshare, "--mount", sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})


def get_data_directory(cluster: Cluster, node_id: str) -> Path:
    return cluster.directory / ".pindb/data" / node_id


@contextlib.contextmanager
def start_cluster_on_images(source: str, node_count: int, options: Sequence[str] = (), topology: str | None = None) -> Iterator[Cluster]:
    require_condition(NAMESPACE_VARIABLE in os.environ, "the case needs root and unshare")
    write_application, mount_points = Cluster.write_application, []

    def write_application_and_mount(cluster: Cluster, *arguments: Any) -> None:
        Cluster.write_application = write_application
        write_application(cluster, *arguments)
        for index in range(1, node_count + 1):
            image, mount_point = cluster.directory / f"{index}.img", get_data_directory(cluster, f"node-{index}")
            mount_point.mkdir(parents=True)
            with open(image, "wb") as file:
                file.truncate(IMAGE_BYTES)
            features = "lazy_itable_init=1,lazy_journal_init=1"
            subprocess.run(["mkfs.ext4", "-q", "-m0", "-N", "20000", "-J", "size=16", "-E", features, image], check=True)
            subprocess.run(["mount", "-o", "loop,noinit_itable", image, mount_point], check=True)
            mount_points.append(mount_point)

    Cluster.write_application = write_application_and_mount
    with start_cluster(source, node_count, options, topology) as cluster:
        try:
            yield cluster
        finally:
            cluster.kill_processes()
            for mount_point in mount_points:
                subprocess.run(["umount", "--lazy", mount_point], check=False)


@contextlib.contextmanager
def stall_disk(cluster: Cluster, node_id: str, wait_for_start: Callable[[], None] | None = None) -> Iterator[None]:
    """Block every write to the node's file system once `wait_for_start` has returned, as `fsfreeze` does. Reads go on."""
    directory = get_data_directory(cluster, node_id)
    require_condition(os.path.ismount(directory), f"{node_id} has no file system of its own")
    descriptor = os.open(directory, os.O_RDONLY)
    # The child thaws the file system when this process closes the pipe or dies.
    thaw_code = f"import fcntl, select; select.select([0], [], [], {MAX_STALL_S}); fcntl.ioctl({descriptor}, {FITHAW}, 0)"
    thawer = subprocess.Popen([sys.executable, "-c", thaw_code], stdin=subprocess.PIPE, pass_fds=[descriptor], start_new_session=True)
    try:
        if wait_for_start:
            wait_for_start()
        fcntl.ioctl(descriptor, FIFREEZE, 0)
        yield
    finally:
        thawer.communicate()
        os.close(descriptor)


def fill_disk(cluster: Cluster, node_id: str, free_bytes: int) -> Path:
    """Create a file that leaves `free_bytes` of the node's file system, and return its path."""
    directory = get_data_directory(cluster, node_id)
    require_condition(os.path.ismount(directory), f"{node_id} has no file system of its own")
    statistics = os.statvfs(directory)
    with open(directory / "filler", "wb") as file, contextlib.suppress(OSError):
        os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - free_bytes)
    return directory / "filler"


class Writers:
    """One thread for each entity, which calls `method` through `target` with a pause of `pause_s` between calls."""

    def __init__(self, cluster: Cluster, entities: Sequence[str], target: str, method: str, pause_s: float, timeout_s: float) -> None:
        self.calls: list[tuple[str, float, float, Response]] = []
        self.is_stopped = False

        def run_writer(entity: str) -> None:
            deadline = time.monotonic() + 140
            while not self.is_stopped and time.monotonic() < deadline:
                start_time = time.monotonic()
                response = cluster.call_method(entity, method, target=target, timeout_s=timeout_s)
                self.calls.append((entity, start_time, time.monotonic(), response))
                time.sleep(pause_s)

        self.threads = [threading.Thread(target=run_writer, args=(entity,), daemon=True) for entity in entities]
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.is_stopped = True
        for thread in self.threads:
            thread.join()

    def count_failures(self, start_time: float = 0) -> dict[str, int]:
        return dict(collections.Counter(repr(response) for _, _, end, response in self.calls if end >= start_time and response.status != 200))

    def get_longest_call_s(self, start_time: float = 0) -> float:
        return round(max((end - start for _, start, end, _ in self.calls if end >= start_time), default=0), 1)
