"""The alarm of a dormant entity must run on time during an object store outage of less than 30 minutes, unless the documents say otherwise.

Trigger: the alarm of an uncached dormant entity becomes due during an outage of 20 s. An ordinary fault.
Got: the alarm runs about 31 s late, which is 13 s after the store's return. In the control, the same outage does not delay the alarm of an uncached active entity.
Cause: `load_archived_alarms` in crates/runtime/src/alarms.rs reads only the times ahead, and the database is restored when the alarm is due. `take_due_key`
    counts each failed restore towards the backoff, which doubles up to 256 s. Read, and it matches the delay. The case also passes once the sentence is
    gone from the document.
"""

# run: serial

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archive_harness import create_topology, format_settings, read_metrics
from harness import Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

ALARM_DELAY_S, OUTAGE_S, MAX_LATENESS_S = 30, 20, 5
DOCUMENT, PROMISE = Path("docs/internals/dormant-entities.md"), "Its alarm is late if the outage lasts over 30 minutes."
SOURCE = """
export class Item extends Entity {
  static migrations = ["CREATE TABLE runs (time_ms)"];
  async setAlarm(timeMs) { await this.ctx.storage.setAlarm(timeMs); }
  alarm() { this.ctx.storage.sql.exec("INSERT INTO runs VALUES (?)", Date.now()); }
}
"""
SETTINGS = {"log.segment_interval_ms": 500, "archive.checkpoint_age_seconds": 2, "archive.min_demoted_names": 1}


def measure_lateness_s(is_dormant: bool) -> float:
    settings = {**SETTINGS, "archive.max_active_entities": 0 if is_dormant else 100_000}
    with start_cluster(SOURCE, options=format_settings(settings), topology=create_topology(1)) as cluster:
        due_time = time.time() + ALARM_DELAY_S
        cluster.call_method("Item/a", "setAlarm", round(due_time * 1000)).require_success()
        metric_name = "pindb_archive_dormant_names" if is_dormant else 'pindb_archive_jobs_total{kind="checkpoint"}'
        wait_until(lambda: read_metrics(cluster).get(metric_name), metric_name)
        cluster.kill_node("node-1")  # Empties the page cache.
        cluster.restart_node("node-1")
        wait_until(lambda: cluster.send_request("GET", "/readyz").status == 200, "the host to restart")
        require_condition(time.time() < due_time - 5, "the set-up took too long")
        time.sleep(due_time - 2 - time.time())
        cluster.set_faults("/object-store", error_fraction=1)
        time.sleep(OUTAGE_S)
        cluster.set_faults("/object-store")

        def has_alarm() -> bool:
            # A listing does not restore the entity.
            return bool(retry_request(lambda: cluster.send_request("GET", "/v1/entities")).json["entities"][0]["alarm_time_ms"])

        wait_until(lambda: not has_alarm(), "the alarm to run", 50)
        return cluster.query_column("Item/a", "SELECT time_ms FROM runs")[0] / 1000 - due_time


def check_case() -> Verdict:
    if DOCUMENT.exists() and PROMISE not in " ".join(DOCUMENT.read_text().split()):
        return Verdict(True, f"{DOCUMENT} no longer makes the promise")
    with ThreadPoolExecutor() as executor:
        control_s, lateness_s = executor.map(measure_lateness_s, [False, True])
    require_condition(control_s <= MAX_LATENESS_S, f"control: the alarm of an active entity was {control_s:.1f} s late")
    return Verdict(lateness_s <= MAX_LATENESS_S, f"in an outage of {OUTAGE_S} s, a dormant entity's alarm was {lateness_s:.1f} s late, and an active one's {control_s:.1f} s")


run_case(check_case)
