"""The entities of a host whose disk reads hang must be served again, on that host or on another one.

Trigger: Reads of a host's block device hang, while its writes and syncs succeed. The host has the default roles, and its databases
  exceed `host.cache_mib`, so calls read its spill files, which have left the kernel's page cache.
Got: Every call to those entities times out for as long as the reads hang. All their commits are archived, and six hosts are healthy,
  but the host keeps its partitions, `pindb status` names no slow node, and `/readyz` answers 200. The known case
  host_with_stalled_disk_keeps_partitions blocks writes, and passes if the node is also a relay. This one does not.
Cause: crates/storage/src/cache/page_table.rs `read_spilled_page` waits without a timeout, and reports nothing.
  crates/cluster/src/slow_nodes/detector.rs measures only heartbeats and a relay's syncs, which need no read.
Control: The same calls after the same eviction from the kernel's page cache, while reads succeed.
Needs: root, /dev/fuse and loop devices.
"""
# run: serial

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, Verdict, poll_until, require_condition, retry_request, run_case, start_cluster
from stalled_disk_harness import IMAGE_BYTES, NAMESPACE_VARIABLE, Writers, enter_mount_namespace, get_data_directory

# A FUSE server for one file, the disk image. It holds each read while the flag file exists, for at most 100 s.
IMAGE_SERVER = r"""
import ctypes, os, struct, sys, threading, time
image_path, mount_path, flag_path = sys.argv[1:]
image, device = os.open(image_path, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"image", mount_path.encode(), b"fuse", 0, options) == 0
print(flush=True)
def send_reply(unique, body=b"", error=0):
    os.write(device, struct.pack("<IiQ", 16 + len(body), -error, unique) + body)
def send_data(unique, offset, size):
    deadline = time.monotonic() + 100
    while os.path.exists(flag_path) and time.monotonic() < deadline:
        time.sleep(0.05)
    send_reply(unique, os.pread(image, size, offset))
while True:
    try:
        request = os.read(device, 2 << 20)
    except OSError:
        break
    _, opcode, unique = struct.unpack_from("<IIQ", request)
    if opcode == 26:  # INIT, with ASYNC_READ, BIG_WRITES and ASYNC_DIO.
        send_reply(unique, struct.pack("<IIIIHHII", 7, 31, 0, 1 | 1 << 5 | 1 << 15, 4096, 4096, 1 << 17, 1).ljust(64, b"\0"))
    elif opcode in (3, 4):  # GETATTR, SETATTR
        send_reply(unique, struct.pack("<QII6Q10I", 3600, 0, 0, 1, os.fstat(image).st_size, *[0] * 7, 0o100600, 1, 0, 0, 0, 4096, 0))
    elif opcode == 14:  # OPEN, with PARALLEL_DIRECT_WRITES.
        send_reply(unique, struct.pack("<QII", 0, 1 | 1 << 6, 0))
    elif opcode in (15, 16):  # READ, WRITE
        offset, size = struct.unpack_from("<QI", request, 48)
        if opcode == 16:
            send_reply(unique, struct.pack("<II", os.pwrite(image, request[80:], offset), 0))
        elif os.path.exists(flag_path):
            with open(flag_path + ".log", "a") as log:
                log.write("read\n")
            threading.Thread(target=send_data, args=(unique, offset, size), daemon=True).start()
        else:
            send_data(unique, offset, size)
    elif opcode not in (2, 36, 42):  # FORGET and INTERRUPT have no reply.
        send_reply(unique, error=0 if opcode in (18, 20, 25) else 38)
"""


@contextlib.contextmanager
def start_cluster_with_faulty_disks(source, node_count, faulty_node_ids, options=(), topology=None):
    """The data directory of each node in `faulty_node_ids` is ext4 on a loop device, whose image IMAGE_SERVER serves."""
    require_condition(NAMESPACE_VARIABLE in os.environ, "the case needs root and unshare")
    write_application, mount_points, servers = Cluster.write_application, [], []

    def write_application_and_mount(cluster, *arguments):
        Cluster.write_application = write_application
        write_application(cluster, *arguments)
        for node_id in faulty_node_ids:
            image, served_image, flag = (cluster.directory / f"{node_id}.{suffix}" for suffix in ("img", "served", "hang"))
            mount_point = get_data_directory(cluster, node_id)
            mount_point.mkdir(parents=True)
            served_image.touch()
            with open(image, "wb") as file:
                file.truncate(IMAGE_BYTES)
            features = "lazy_itable_init=1,lazy_journal_init=1"
            subprocess.run(["mkfs.ext4", "-q", "-m0", "-N", "20000", "-J", "size=16", "-E", features, image], check=True)
            servers.append(subprocess.Popen([sys.executable, "-c", IMAGE_SERVER, image, served_image, flag], stdout=subprocess.PIPE))
            require_condition(servers[-1].stdout.readline(), "cannot mount the FUSE file system")
            mount_points.append(served_image)
            command = ["losetup", "--find", "--show", "--direct-io=on", served_image]
            device = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
            try:
                subprocess.run(["mount", "-o", "noinit_itable", device, mount_point], check=True)
                mount_points.append(mount_point)
            finally:
                subprocess.run(["losetup", "--detach", device], check=False)  # It takes effect at the unmount.

    Cluster.write_application = write_application_and_mount
    try:
        with start_cluster(source, node_count, options, topology) as cluster:
            try:
                yield cluster
            finally:
                cluster.kill_processes()
                while mount_points:
                    subprocess.run(["umount", "--lazy", mount_points.pop()], check=False)
    finally:
        for server in servers:
            with contextlib.suppress(subprocess.TimeoutExpired):
                server.wait(3)
            server.kill()


def evict_cached_files(cluster, node_id):
    """Remove the node's files from the kernel's page cache, as memory pressure does."""
    directory = get_data_directory(cluster, node_id)
    paths = [path for path in directory.rglob("*") if path.is_file()]
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{cluster.nodes[node_id]['pid']}/fd").iterdir():
            with contextlib.suppress(OSError):
                paths += [link] if os.readlink(link).startswith(str(directory)) and link.is_file() else []
    # The relay rewrites parts of its blocks, so its files stay in the page cache.
    for path in (path for path in paths if "relay" not in path.resolve().parts):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def count_held_reads(cluster, node_id):
    log = cluster.directory / f"{node_id}.hang.log"
    return len(log.read_text().split()) if log.exists() else 0


@contextlib.contextmanager
def hang_reads(cluster, node_id):
    """Block the reads that reach the node's block device. Writes and syncs go on."""
    evict_cached_files(cluster, node_id)
    flag = cluster.directory / f"{node_id}.hang"
    flag.touch()
    try:
        yield
    finally:
        flag.unlink()


SOURCE = """
export class Table extends Entity {
  static migrations = ["CREATE TABLE rows (id INTEGER PRIMARY KEY, value BLOB)"];
  fillRows() { for (let id = 0; id < 2000; id++) this.ctx.storage.sql.exec("REPLACE INTO rows VALUES (?, randomblob(3000))", id); }
  sumRows() { return this.ctx.storage.sql.exec("SELECT sum(id) AS sum FROM rows").one().sum; }
}
"""
OWNER, TARGET = "node-1", "node-2"
ENTITY_COUNT, CACHE_MIB, RECOVERY_TIMEOUT_S = 6, 16, 60  # Each entity has 8 MiB.


def check_case() -> Verdict:
    options = ["--set", "node.io_threads=2", "--set", f"host.cache_mib={CACHE_MIB}"]
    with start_cluster_with_faulty_disks(SOURCE, 7, [OWNER], options) as cluster:
        entities = [f"Table/site:site-1:t{index}" for index in range(ENTITY_COUNT)]
        for entity in entities:
            retry_request(lambda: cluster.call_method(entity, "fillRows")).require_success()
        time.sleep(15)  # The commits are archived.
        require_condition({cluster.get_location(entity)["owner"] for entity in entities} == {OWNER}, "an entity has another owner")
        evict_cached_files(cluster, OWNER)
        for entity in entities:
            cluster.call_method(entity, "sumRows").require_success()
        with hang_reads(cluster, OWNER):
            callers = Writers(cluster, entities, TARGET, "sumRows", pause_s=0.2, timeout_s=5)
            time.sleep(5)
            start_time = time.monotonic()

            def count_served_entities() -> int:
                return len({entity for entity, start, _, response in list(callers.calls) if start > start_time and response.status == 200})

            is_correct = poll_until(lambda: count_served_entities() == ENTITY_COUNT, RECOVERY_TIMEOUT_S)
            observation = (
                f"{count_served_entities()} of {ENTITY_COUNT} entities answered within {time.monotonic() - start_time:.0f} s; "
                f"errors: {callers.count_failures()}; held reads: {count_held_reads(cluster, OWNER)}; "
                f"owners: {[cluster.get_location(entity, TARGET)['owner'] for entity in entities]}; "
                f"slow nodes: {cluster.send_request('GET', '/v1/status', target=TARGET).json.get('slow_nodes')}; "
                f"/readyz: {cluster.send_request('GET', '/readyz', target=OWNER, timeout_s=2)!r}"
            )
        callers.stop()
        return Verdict(is_correct, observation)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_case)
