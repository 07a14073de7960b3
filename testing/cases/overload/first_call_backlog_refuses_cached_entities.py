"""An overload of first calls to uncached entities must not get another method's calls to cached entities refused.

Trigger: plain use under overload. Four connections create 22,000 entities a second with the default timeout, on a host with 2 cores. Another
  connection sends 50 writes a second to cached entities of another class. The local default of node.memory_mib needs a larger flood.
Got: once the backlog has filled the request share, the writes to the cached entities get 429 (23 to 44% of a run),
  and /readyz answers 503. The same flood on cached entities gets none refused.
Cause: `HandlerTable::get_handler` in crates/runtime/src/handlers.rs creates `activation_backlog` with `can_overload = false`, so it holds up to
  30 s of first calls. `Slot::charge_memory` in crates/runtime/src/submission.rs limits only each entity's bytes, and each first call is a small
  holder of its own, so one handler takes the whole request share with its reserve. Read.
"""
# run: serial

import time

from harness import Verdict, require_condition, run_case
from overload_harness import (
    SOURCE,
    Load,
    create_pool,
    generate_load,
    merge_counters,
    run_probe,
    start_pinned_cluster,
    sum_counters,
)

ITINERARY_SOURCE = """
export class Itinerary extends Entity {
  static migrations = ["CREATE TABLE legs (flight TEXT, fare REAL)"];
  addLeg(flight) {
    let fare = 0;
    for (let index = 0; index < 4000; index++) fare += index % 7;
    this.ctx.storage.sql.exec("INSERT INTO legs VALUES (?, ?)", flight, fare);
  }
}
"""
CALLS_PER_SECOND, DURATION_S, PROBE_CALLS_PER_SECOND = 22_000, 15, 50
OPTIONS = ["--set", "node.memory_mib=1024"]


def measure_probe(is_cached: bool) -> tuple[float, str]:
    """Return the fraction of the probe's calls that failed during the overload, and a description of the run."""
    with start_pinned_cluster(2, SOURCE + ITINERARY_SOURCE, options=OPTIONS) as cluster:
        url, token = cluster.nodes["node-1"]["url"], cluster.description["token"]
        names = [f"site:site-1:{'' if is_cached else '@-'}{index}" for index in range(1000)]
        probe_names = [f"site:site-1:{index}" for index in range(20)]
        for name in probe_names:
            cluster.call_method(f"Probe/{name}", "appendValue", 0).require_success()
        for name in names[:200] if is_cached else []:
            cluster.call_method(f"Itinerary/{name}", "addLeg", "MF1").require_success()
        flood = Load(url, token, names[:200] if is_cached else names, [(DURATION_S, CALLS_PER_SECOND)], 4, 20, "addLeg", '["MF1"]', drain_s=0, class_name="Itinerary")
        probe = Load(url, token, probe_names, [(DURATION_S, PROBE_CALLS_PER_SECOND)], 1, 0, "appendValue", class_name="Probe")
        with create_pool(3) as pool:
            start_time = time.monotonic() + 1
            results = [pool.apply_async(generate_load, (load, start_time)) for load in (flood, probe)]
            statuses = [status for _, _, status in pool.apply(run_probe, (url, token, "/readyz", start_time, DURATION_S))]
            flood_total, probe_total = (sum_counters(merge_counters([result.get()]), 0, DURATION_S + 10) for result in results)
    require_condition(flood_total["ok"] < 0.9 * flood_total["sent"], f"the host was not overloaded: {flood_total['ok']} of {flood_total['sent']} calls succeeded")
    description = (
        f"{probe_total['overloaded']} of {probe_total['sent']} calls to cached entities got 429 and {probe_total['ok']} succeeded, "
        f"/readyz failed {len(statuses) - statuses.count(200)} of {len(statuses)} times "
        f"(flood: {flood_total['sent']} sent, {flood_total['ok']} succeeded, {flood_total['overloaded']} refused)"
    )
    return 1 - probe_total["ok"] / probe_total["sent"], description


def check_case() -> Verdict:
    control_fraction, control = measure_probe(is_cached=True)
    require_condition(control_fraction < 0.01, f"control: {control}")
    failed_fraction, observation = measure_probe(is_cached=False)
    return Verdict(failed_fraction < 0.05, f"beside a flood of first calls, {observation}; beside the same flood on cached entities, {control}")


run_case(check_case)
