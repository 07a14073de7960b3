"""An entity's line in a listing must show its alarm time, or the listing must fail.

Input: an entity has an alarm in the year 2100 and an unfinished durable call. Standbys are off, its archived blocks
are damaged, and its owner is killed. The control is a listing before that.
Expected: each listing that succeeds has the alarm's time.
Got: `alarm_time_ms` is 0.
Cause: the metadata has the marker that resumes durable calls, and a listing shows it if the database cannot be read
within 2 s.
"""

import contextlib
import time

from bucket import Bucket
from harness import Cluster, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

SOURCE = """
export class Order extends Entity {
  static durableMethods = ["waitForPayment"];
  static migrations = ["CREATE TABLE padding AS SELECT randomblob(4000000) AS value"];
  setReminder(timeMs) { this.ctx.storage.setAlarm(timeMs); }
  alarm() {}
  async waitForPayment() { await this.ctx.step("wait", () => scheduler.wait(100_000)); }
}
"""
ENTITY, ALARM_TIME_MS = "Order/site:site-2:a", 4102444800000
SETTINGS = ["cluster.standby_hosts=0", "log.segment_interval_ms=500", "archive.checkpoint_age_seconds=1"]


def get_listed_alarm_time(cluster: Cluster) -> int:
    response = retry_request(lambda: cluster.send_request("GET", "/v1/entities"), 90).require_success()
    return int(response.json["entities"][0]["alarm_time_ms"])


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=5, options=[f"--set={setting}" for setting in SETTINGS]) as cluster:
        bucket = Bucket(cluster)
        sequence = cluster.call_method(ENTITY, "setReminder", ALARM_TIME_MS).require_success().json["sequence"]
        with contextlib.closing(cluster.start_call(ENTITY, "waitForPayment", target="node-2", timeout_s=120)):
            wait_until(lambda: cluster.get_archived_sequence() > sequence, "the call's commit to be archived", 40)
            wait_until(lambda: bucket.list_keys("layers/"), "a checkpoint", 40)
            time.sleep(3)  # Lets a checkpoint cover the call's commit too.
            require_condition(get_listed_alarm_time(cluster) == ALARM_TIME_MS, "the control lists another time")
            for key, body in bucket.read_objects("layers/").items():
                bucket.send_request("PUT", key, body[:64] + bytes(len(body[64:-65536])) + body[64:][-65536:])
            cluster.kill_node("node-2")
            alarm_time_ms = get_listed_alarm_time(cluster)
    return Verdict(alarm_time_ms == ALARM_TIME_MS, f"{alarm_time_ms=}, expected {ALARM_TIME_MS}")


if __name__ == "__main__":
    run_case(check_case)
