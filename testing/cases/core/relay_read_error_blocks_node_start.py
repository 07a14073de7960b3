"""A disk I/O error must stop only the relay role (LG6), and a restart of all nodes must recover every log (LG7).

Input: all six nodes are killed and restarted. On node-2, reads of relay/data-0000 fail with EIO, as for a bad sector.
A preloaded library injects the error, so the case needs cc(1). The control preloads it without the error.
Expected: node-2 counts as a lost relay, and the entities of the five healthy hosts are served.
Got: node-2 exits at each start. Every other log needs its reply, so the healthy hosts' entities answer 503.
Cause: crates/relay/src/catalog.rs:110 treats only NotFound and UnexpectedEof as damage. replay.rs:32 returns any other
error, and crates/node/src/startup.rs ends the process with it.
"""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (offset == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("UNREADABLE_PATH"))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""
ENTITIES = [f"Ledger/site:site-{index}:a" for index in (1, 3, 4, 5, 6)]


def restart_and_count_served(cluster: Cluster, unreadable_path: str) -> int:
    wait_until(lambda: all(len(cluster.get_location(entity)["relays"]) == 5 for entity in ENTITIES), "five relays")
    for entity in ENTITIES:
        cluster.call_method(entity, "appendValue", 1).require_success()
    cluster.environment.update(LD_PRELOAD=str(cluster.directory / "shim.so"), UNREADABLE_PATH=unreadable_path)
    for node_id in cluster.nodes:
        cluster.signal_node(node_id, signal.SIGSTOP)
    for node_id in cluster.nodes:
        cluster.kill_node(node_id)
    for node_id in cluster.nodes:
        cluster.restart_node(node_id)

    def is_served(entity: str) -> bool:
        return retry_request(lambda: cluster.execute_sql(entity, SELECT_ENTRIES, timeout_s=2), 60).status == 200

    with ThreadPoolExecutor(len(ENTITIES)) as executor:
        return sum(executor.map(is_served, ENTITIES))


def check_case() -> Verdict:
    with start_cluster(node_count=6) as cluster:
        (cluster.directory / "shim.c").write_text(SHIM_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=cluster.directory, check=True)
        require_condition(restart_and_count_served(cluster, "no-such-file") == len(ENTITIES), "the control failed")
        served_count = restart_and_count_served(cluster, "node-2/relay/data-0000")
        exited_nodes = cluster.list_exited_nodes()
        last_line = (cluster.directory / "node-2.log").read_text().strip()[-70:]
        return Verdict(
            served_count == len(ENTITIES) and not exited_nodes,
            f"{served_count} of 5 healthy hosts' entities answered within 60 s; {exited_nodes=}; node-2: {last_line}",
        )


run_case(check_case)
