"""An overloaded host must not close the HTTP/2 connection of a client that reads every response at once.

Trigger: plain use under overload. Batches on 400 connections create entities faster than the host can, which fills the request share and
  slows the event loop. Thirty other clients send 20 small writes a second each, and read every response at once.
Got: the host closes all thirty connections, and counts them in `pindb_http_stalled_connections_total`. Their writes
  in progress get no response, so the outcome is unknown instead of `not_applied`. The same load on 4 connections closes none.
Cause: `Connection::run_until_stalled` in crates/api/src/http_server/connection.rs ends its stall timer only if a poll ends without unsent
  output. `serve_http2` writes before it polls new requests, so on a slow loop each poll ends with fresh 429 responses that the node itself has
  not yet tried to write. `wait_until_stalled` then takes under 16 KiB in 2 s for a client that does not read, although no write has ever
  blocked. Read, and the metric confirms the branch.
"""
# run: serial

import time

from harness import Verdict, require_condition, run_case
from overload_harness import (
    Load,
    create_pool,
    generate_load,
    merge_counters,
    read_metrics,
    start_pinned_cluster,
    sum_counters,
)

FLOOD_CALLS_PER_SECOND, DURATION_S, CLIENT_COUNT, CLIENT_CALLS_PER_SECOND = 100_000, 15, 30, 20


def count_closed_connections(flood_connection_count: int) -> tuple[int, str]:
    with start_pinned_cluster(2, options=["--set", "node.memory_mib=1024"]) as cluster:
        url, token = cluster.nodes["node-1"]["url"], cluster.description["token"]
        new_names, probe_names = [f"site:site-1:@-{index}" for index in range(1000)], [f"site:site-1:{index}" for index in range(20)]
        flood = Load(url, token, new_names, [(DURATION_S, FLOOD_CALLS_PER_SECOND / 2)], flood_connection_count // 2, 20, drain_s=0)
        phases = [(DURATION_S, CLIENT_COUNT * CLIENT_CALLS_PER_SECOND)]
        clients = Load(url, token, probe_names, phases, CLIENT_COUNT, method="appendValue", class_name="Probe")
        with create_pool(3) as pool:
            start_time = time.monotonic() + 1.5
            results = [pool.apply_async(generate_load, (load, start_time)) for load in (clients, flood, flood)]
            total, flood_total, _ = (sum_counters(merge_counters([result.get()]), 0, DURATION_S + 10) for result in results)
        stalled_count = read_metrics(cluster, "node-1", 20).get("pindb_http_stalled_connections_total", float("nan"))
        require_condition(not cluster.list_exited_nodes(), f"{cluster.list_exited_nodes()} exited")
    require_condition(flood_total["ok"] < 0.9 * flood_total["sent"], "the host was not overloaded")
    return total["closed_connections"], (
        f"beside a flood on {flood_connection_count} connections, {total['closed_connections']} of {CLIENT_COUNT} reading clients were disconnected "
        f"({total['ok']} calls succeeded, {total['overloaded']} got 429, {total['unanswered']} no response; {stalled_count:.0f} stalled connections in the metrics)"
    )


def check_case() -> Verdict:
    control_count, control = count_closed_connections(4)
    require_condition(control_count == 0, f"control: {control}")
    closed_count, observation = count_closed_connections(400)
    return Verdict(closed_count == 0, f"{observation}; control: {control}")


run_case(check_case)
