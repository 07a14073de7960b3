"""A healthy host must keep its partitions while other hosts, whose distant relay it is, write large commits.

Trigger: Plain use with default settings and no fault. One of six sites is 300 ms away, and the object store answers in 200 ms. Two
  other hosts each write commits of 20 MB for a few seconds, within 30 s of each other. 250 ms and 100 ms sufficed in one run.
Got: Both hosts report the distant node's `disk` as slow, although it syncs as fast as any. The node goes on probation and hands over
  all partitions: its `site:` entities leave their site, and a running call there is ended with `unknown` after a partial commit.
Cause: crates/protocol/src/writer/member.rs `can_be_sent_batch` sends a relay at most twice `log.max_in_flight_kib` per round trip, so
  a distant one lags until the archive passes it. writer/latency.rs `sample_appends` measures from a batch's creation and not from its
  transmission. crates/cluster/src/slow_nodes/detector.rs `handle_latencies` calls that `Symptom::Disk`, and `find_evidence` accepts two
  such reports without any measurement of its own disk. The reports were verified, and the window was only read.
"""
# run: serial

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Verdict, read_response, require_condition, retry_request, run_case, start_cluster

SOURCE = """
export class Store extends Entity {
  static migrations = ["CREATE TABLE documents (id INTEGER PRIMARY KEY, content TEXT)"];
  replaceDocuments(count, letter) {
    for (let id = 0; id < count; id++) this.ctx.storage.sql.exec("REPLACE INTO documents VALUES (?, ?)", id, letter.repeat(1e6));
  }
  async writeTwice(delayMs) {
    this.ctx.storage.sql.exec("REPLACE INTO documents VALUES (-1, 'first')");
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    this.ctx.storage.sql.exec("REPLACE INTO documents VALUES (-2, 'second')");
  }
}
"""
SITES = ["a", "b", "c", "d", "e", "far"]
DISTANT_NODE, DISTANT_ENTITY = "node-6", "Store/site:far:x"
NEAR_ROUND_TRIP_MS, DISTANT_ROUND_TRIP_MS, STORE_LATENCY_MS = 2, 300, 200
COMMIT_MB, WRITER_COUNT, LOAD_DURATION_S, LONG_CALL_MS = 20, 4, 7, 28_000


def write_large_commits(cluster: Cluster, site: str) -> None:
    deadline = time.monotonic() + LOAD_DURATION_S

    def run_writer(writer_index: int) -> None:
        for commit_index in range(26):
            if time.monotonic() < deadline:
                cluster.call_method(f"Store/site:{site}:{writer_index}", "replaceDocuments", COMMIT_MB, chr(ord("a") + commit_index))

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(run_writer, range(WRITER_COUNT)))


def observe_distant_node(round_trip_ms: int) -> Verdict:
    round_trips = [[0 if a == b else round_trip_ms if "far" in (a, b) else NEAR_ROUND_TRIP_MS for a in SITES] for b in SITES]
    topology = f"sites = {json.dumps(SITES)}\nround_trip_ms = {round_trips}\n" + "".join(f'[[node]]\nsite = "{site}"\n' for site in SITES)
    with start_cluster(SOURCE, options=["--set", "node.io_threads=2"], topology=topology) as cluster:

        def list_reports() -> list[str]:
            slow_nodes = retry_request(lambda: cluster.send_request("GET", "/v1/status")).require_success().json.get("slow_nodes", [])
            return [f"{slow['symptom']} by {slow['observer']}" for slow in slow_nodes if slow["node"] == DISTANT_NODE]

        for site in SITES:
            retry_request(lambda: cluster.call_method(f"Store/site:{site}:x", "replaceDocuments", 1, "x")).require_success()
        cluster.set_faults("/object-store", latency_ms=STORE_LATENCY_MS)
        time.sleep(4)
        require_condition(cluster.get_location(DISTANT_ENTITY)["owner"] == DISTANT_NODE, "the entity is not in its site")
        require_condition(not list_reports(), f"{DISTANT_NODE} is slow before the load")
        long_call = cluster.start_call(DISTANT_ENTITY, "writeTwice", LONG_CALL_MS, target=DISTANT_NODE, timeout_s=40)
        for site in SITES[:2]:
            write_large_commits(cluster, site)
        response = read_response(long_call)
        time.sleep(3)  # The routing table lags behind a move.
        reports, owner = list_reports(), cluster.get_location(DISTANT_ENTITY)["owner"]
        is_correct = not any(report.startswith("host") for report in reports) and owner == DISTANT_NODE
        return Verdict(is_correct, f"reports about {DISTANT_NODE}: {reports}; {DISTANT_ENTITY} is on {owner}; its running call got {response!r}")


def check_case() -> Verdict:
    control = observe_distant_node(NEAR_ROUND_TRIP_MS)
    require_condition(control.is_correct, f"the control without a distant site failed: {control.observation}")
    return observe_distant_node(DISTANT_ROUND_TRIP_MS)


if __name__ == "__main__":
    run_case(check_case)
