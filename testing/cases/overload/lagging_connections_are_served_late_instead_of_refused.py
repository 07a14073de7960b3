"""After a short burst, an overloaded host must refuse or expire the excess, and must not run calls long after their timeout.

Trigger: plain overload with default settings. 60 HTTP/2 connections send 120,000 calls a second for 3 s to a host with two cores, and then
  3,000 a second, a fraction of its capacity. Each call has `Pindb-Timeout-Ms: 2000`, and the clients do not reset streams.
Got: 11 to 17 s after the burst, calls still succeed with a median latency of 14 s, and at most 8% are refused. With 6,000 calls a second after the
  burst, latency was 26 s after 25 s. The CPU is busy with these stale calls. A call on a new connection takes 40 ms meanwhile.
Cause: `ReadLag::can_read` in crates/api/src/http_server/http2/read_lag.rs lets one lagging connection be read at a time. That is slow enough for
  the host to serve, so no admission queue grows and the refusals stop, but each connection keeps its place in the `CatchUpQueue` until it has
  caught up. The backlog stays in the sockets and is run in full, and a timeout starts only when its request is read, although `ReadLag`
  knows for how long the connection has lagged. Read; the absence of refusals is measured.
"""
# run: serial

import collections
import time

from harness import Cluster, Verdict, require_condition, run_case
from overload_harness import (
    Load,
    create_entities,
    create_pool,
    generate_load,
    get_latency_ms,
    merge_counters,
    start_pinned_cluster,
    sum_counters,
)

NAMES = [f"site:site-1:f{index}" for index in range(2000)]
PROCESS_COUNT, TIMEOUT_MS, STEADY_RATE, BURST_RATE, BURST_S = 3, 2000, 3000, 120_000, 3
FIRST_CHECKED_SECOND, END_SECOND = 14, 20


def run_load(cluster: Cluster, first_rate: int, end_second: int) -> dict[int, collections.Counter]:
    phases = [(BURST_S, first_rate / PROCESS_COUNT), (end_second - BURST_S, STEADY_RATE / PROCESS_COUNT)]
    url, token = cluster.nodes["node-1"]["url"], cluster.description["token"]
    load = Load(url, token, NAMES, phases, 60 // PROCESS_COUNT, method="priceAndHoldSeat", arguments="[1000]", timeout_ms=TIMEOUT_MS, drain_s=1)
    with create_pool(PROCESS_COUNT) as pool:
        return merge_counters(pool.starmap(generate_load, [(load, time.monotonic() + 1.5)] * PROCESS_COUNT))


def check_case() -> Verdict:
    with start_pinned_cluster(2) as cluster:
        create_entities(cluster, NAMES)
        control_ms = get_latency_ms(sum_counters(run_load(cluster, STEADY_RATE, 6), 1, 6), 0.99)
        require_condition(0 < control_ms < TIMEOUT_MS, f"without the burst, the p99 is {control_ms} ms")
        counters = run_load(cluster, BURST_RATE, END_SECOND)
        require_condition(sum_counters(counters, 0, BURST_S + 1)["sent"] > BURST_RATE * BURST_S * 0.8, "the generators were too slow for the burst")
        late = sum_counters(counters, FIRST_CHECKED_SECOND, END_SECOND)
        median_ms = get_latency_ms(late, 0.5)
        return Verdict(
            0 < median_ms < 2 * TIMEOUT_MS,
            f"{FIRST_CHECKED_SECOND - BURST_S} to {END_SECOND - BURST_S} s after the burst, {late['ok']} calls with a timeout of {TIMEOUT_MS} ms succeeded with a median "
            f"latency of {median_ms} ms, and {late['overloaded'] + late['deadline_exceeded']} were refused or expired; without the burst the p99 is {control_ms} ms",
        )


run_case(check_case)
