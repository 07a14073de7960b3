"""Turns that wait for pages from a slow object store must not stop the calls of the host's cached entities.

Trigger: ordinary faults. A host takes over databases above 8 MiB without a standby's copy, the object store answers in 1 s, and
  host.max_threads (512) of them are called at once.
Got: the host starts no turn of any entity for seconds. A small write to a cached entity, which needs nothing from the object store,
  gets 504 after its timeout of 2 s, and /readyz answers 503. Beside a quarter of host.max_threads such calls it takes milliseconds.
Cause: `Scheduler::can_start_slice` in crates/executor/src/scheduler/mod.rs is false for every task once `waiting_slice_count`
  reaches `max_waiting_slices`. A slice that blocks in `release_processor` (`PageFaultObserver::begin_blocking`) counts, cannot be evicted,
  and is not limited by handler or group, so the `Activation` group takes all of them. Verified: the case passes with
  host.max_threads=4096.
"""
# run: serial

import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    LEDGER_SOURCE,
    Cluster,
    Verdict,
    require_condition,
    retry_request,
    run_case,
    start_cluster,
    wait_until,
)

MAX_THREADS, FLIGHT_COUNT = 512, 900  # MAX_THREADS is the default of host.max_threads.
PROBE_ENTITY, PROBE_TIMEOUT_S = "Ledger/site:site-2:probe", 2
SOURCE = LEDGER_SOURCE + """
export class Flight extends Entity {
  static migrations = ["CREATE TABLE documents (id INTEGER PRIMARY KEY, body BLOB)"];
  fillDocuments() {
    this.ctx.storage.sql.exec(`WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 2200)
      INSERT OR IGNORE INTO documents SELECT id, zeroblob(4000) FROM ids`);
  }
  countDocuments() { return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM documents").one().count; }
}
"""
# node-2 is the only successor of node-1.
TOPOLOGY = f"sites = {[f'site-{number}' for number in range(1, 6)]}\nround_trip_ms = {[[0] * 5] * 5}\n" + "".join(
    f"[[node]]\nsite = 'site-{number}'\nroles = {['host', 'relay'] if number <= 2 else ['relay']}\n" for number in range(1, 6)
)
# The last three settings only save disk space, and the time until the first checkpoints.
SETTINGS = ["cluster.standby_hosts=0", "host.spill_mib=256", "log.segment_interval_ms=500", "archive.checkpoint_replay_kib=128"]


def probe_cached_entity(cluster: Cluster, flights: list[str], duration_s: float) -> tuple[list[str], str]:
    """Call `flights` at once, and return the probe's failures in the next `duration_s` and a description."""
    connections = [cluster.start_call(flight, "countDocuments", target="node-2", timeout_s=30) for flight in flights]
    end_time, failures, latencies, ready_statuses = time.monotonic() + duration_s, [], [], set()
    while (start_time := time.monotonic()) < end_time:
        response = cluster.call_method(PROBE_ENTITY, "appendValue", 1, target="node-2", timeout_s=PROBE_TIMEOUT_S)
        latencies.append(time.monotonic() - start_time)
        if response.status != 200:
            failures.append(repr(response))
        ready_statuses.add(cluster.send_request("GET", "/readyz", target="node-2").status)
        time.sleep(0.1)
    for connection in connections:
        connection.close()
    return failures, (
        f"beside {len(flights)} uncached flights, {len(failures)} of {len(latencies)} writes to a cached entity failed {sorted(set(failures))}, "
        f"the slowest took {max(latencies):.2f} s, and /readyz answered {sorted(ready_statuses)}"
    )


def check_case() -> Verdict:
    options = [part for setting in SETTINGS for part in ("--set", setting)]
    with start_cluster(SOURCE, options=options, topology=TOPOLOGY) as cluster:
        flights = [f"Flight/site:site-1:{index}" for index in range(FLIGHT_COUNT)]
        with ThreadPoolExecutor(4) as executor:
            for response in executor.map(lambda flight: retry_request(lambda: cluster.call_method(flight, "fillDocuments")), flights):
                response.require_success()
        cluster.call_method(PROBE_ENTITY, "appendValue", 0, target="node-2").require_success()
        time.sleep(3)  # For the checkpoints.
        cluster.kill_node("node-1")
        wait_until(lambda: all(cluster.get_location(flight, "node-2")["owner"] == "node-2" for flight in flights[:100]), "the failover")
        cluster.set_faults("/object-store", latency_ms=1000)
        control_count = MAX_THREADS // 4
        control_failures, control = probe_cached_entity(cluster, flights[:control_count], 5)
        require_condition(not control_failures, f"control: {control}")
        failures, observation = probe_cached_entity(cluster, flights[control_count:], 20)
        return Verdict(not failures, f"with host.max_threads={MAX_THREADS} and the object store at 1 s, {observation}; control: {control}")


run_case(check_case)
