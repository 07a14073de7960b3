"""The error code `internal` should mean only a bug in pindb.

Input: the bucket's segments are deleted, and the change feed is read from its start. The control reads it after the
segments have been put back.
Expected: an error code that tells damage from a bug.
Got: 500 `internal`.
Cause: the API has no error code for a damaged archive.
"""

from bucket import Bucket
from harness import Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

FEED_PATH = "/v1/changes?start=earliest"


def check_case() -> Verdict:
    with start_cluster(options=["--set", "log.segment_interval_ms=500"]) as cluster:
        cluster.call_method("Ledger/site:site-2:a", "appendValue", 1).require_success()
        wait_until(cluster.get_archived_sequence, "the write to be archived", 40)
        bucket = Bucket(cluster)
        segments = bucket.read_objects("segments/")
        for key in segments:
            bucket.send_request("DELETE", key)
        responses = [cluster.send_request("GET", FEED_PATH, target=node_id) for node_id in cluster.nodes]
        for key, body in segments.items():
            bucket.send_request("PUT", key, body)
        retry_request(lambda: cluster.send_request("GET", FEED_PATH)).require_success()
    require_condition(any(response.error for response in responses), "every node had the segments in its cache")
    return Verdict(all(response.error.get("code") != "internal" for response in responses), f"{responses=}")


if __name__ == "__main__":
    run_case(check_case)
