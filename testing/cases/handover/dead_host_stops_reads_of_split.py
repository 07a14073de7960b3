"""While a split waits for the object store, the splitting host must answer read-only requests.

Input: the object store fails from the put that records a split, and an unrelated host is killed at that time. The
control kills no host.
Expected: reads of a cached entity succeed.
Got: 503.
Cause: a read waits until every host has replied to one `EndSplitReads`.
"""

# run: serial

import threading
import time

from harness import Verdict, require_condition, retry_request, run_case, start_cluster
from store_proxy import StoreProxy

ENTITY = "Ledger/site:site-2:a"
OPTIONS = ["--set=node.io_threads=2", "--set=host.worker_threads=2", "--set=cluster.group_partitions_per_host=1"]


def read_during_split(kills_host: bool) -> tuple[bool, str]:
    with start_cluster(node_count=6, options=OPTIONS) as cluster:
        proxy, has_failed = StoreProxy(cluster), threading.Event()
        time.sleep(8)
        retry_request(lambda: cluster.call_method(ENTITY, "appendValue", 0)).require_success()
        require_condition(cluster.get_location(ENTITY)["owner"] == "node-2", "node-2 is not the owner")

        def should_fail_request(node_id: str, method: str, path: str) -> bool:
            if node_id == "node-2" and method == "PUT" and "partitions/" in path:
                has_failed.set()
            return has_failed.is_set()

        proxy.should_fail_request = should_fail_request
        pin = cluster.start_request("PUT", f"/v1/entities/{ENTITY}/pin", {"node": "node-2"}, timeout_s=30)
        require_condition(has_failed.wait(15), "the split did not start")
        if kills_host:
            cluster.kill_node("node-6")
        write_response = cluster.call_method(ENTITY, "appendValue", 1, timeout_s=2)
        require_condition(write_response.status == 503, "the split is not stalled")
        responses = [cluster.execute_sql(ENTITY, "SELECT * FROM entries", timeout_s=3) for _ in range(3)]
        pin.close()
        return all(response.status == 200 for response in responses), f"the reads got {responses}"


def check_case() -> Verdict:
    require_condition(*read_during_split(kills_host=False))
    return Verdict(*read_during_split(kills_host=True))


if __name__ == "__main__":
    run_case(check_case)
