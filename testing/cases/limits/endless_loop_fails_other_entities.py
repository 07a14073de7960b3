"""One entity's endless loop must not fail the calls of other entities.

Input: 100 entities of node-1 each have a call that writes and then awaits a timer. Meanwhile another entity's async
method loops until the CPU limit of 1 s stops it. In the control, it does not loop.
Expected: all 100 calls get 200.
Got: the calls of the entities that share the isolate get 503 `unavailable`.
Cause: an interrupt resets every busy instance of the isolate, and only a call without an effect can start again.
"""

# run: timing: the loop must end while an entity of its isolate waits for a timer of 5 s

import time
from collections import Counter

from harness import Cluster, Verdict, read_response, require_condition, run_case, start_cluster

ENTITY_COUNT = 100
SOURCE = """
export class Worker extends Entity {
  async writeAndWait() { this.ctx.storage.kv.put("key", 1); await scheduler.wait(5000); }
  async runJob(loops) { await scheduler.wait(1); while (loops); }
}
"""


def count_responses(cluster: Cluster, loops: bool) -> dict[str, int]:
    prefix = f"Worker/site:site-1:{loops}-"
    connections = [cluster.start_call(f"{prefix}{n}", "writeAndWait", timeout_s=40) for n in range(ENTITY_COUNT)]
    time.sleep(2)
    cluster.call_method(f"{prefix}job", "runJob", loops, timeout_s=40)
    return dict(Counter(repr(read_response(connection)) for connection in connections))


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "host.max_turn_cpu_ms=1000"]) as cluster:
        control_counts = count_responses(cluster, loops=False)
        require_condition(set(control_counts) == {"200"}, f"the control's calls got {control_counts}")
        counts = count_responses(cluster, loops=True)
    return Verdict(set(counts) == {"200"}, f"beside the loop, the other entities' calls got {counts}")


if __name__ == "__main__":
    run_case(check_case)
