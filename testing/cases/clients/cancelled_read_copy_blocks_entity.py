"""One slow `read` must occupy its entity only once.

Input: a Python client with default settings reads through a method that computes for 5 s, and after its result makes
one small write. The control sets `attempt_timeout_seconds` to 60, so that the client sends no copy.
Expected: the write is answered at once, since nothing else is in progress.
Got: it waits for about 5 s.
Cause: the copy that the client sends after 3 s begins before it is cancelled, and a JavaScript turn runs to its end.
"""

import sys
import time
from typing import Any

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Report extends Entity {
  computeTotal() { for (const endMs = Date.now() + 5000; Date.now() < endMs; ); }
  putValue() { this.ctx.storage.kv.put("key", 1); }
}
"""
MAX_WRITE_DURATION_S = 2.5


def measure_write(cluster: Cluster, **options: Any) -> float:
    """Return the seconds of a write that follows the slow read."""
    sys.path.insert(0, "clients/python/src")
    from pindb import Client

    with Client([node["url"] for node in cluster.nodes.values()], cluster.description["token"], **options) as client:
        entity = client.get_entity("Report", "a")
        entity.call("putValue")
        entity.read("computeTotal")
        start_time = time.monotonic()
        entity.call("putValue")
        return time.monotonic() - start_time


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_s = measure_write(cluster, attempt_timeout_seconds=60)
        require_condition(control_s < MAX_WRITE_DURATION_S, f"the control's write took {control_s:.1f} s")
        duration_s = measure_write(cluster)
    return Verdict(duration_s < MAX_WRITE_DURATION_S, f"after the read had returned, a write took {duration_s:.1f} s")


if __name__ == "__main__":
    run_case(check_case)
