"""During a drain, a batch's write without a key fails if a later call of the batch to the same entity has a key.

Trigger: batches of [write, write, keyed write] to one entity, while its owner is drained. No fault. The first write gets 503 `not_applied`, "the entity's
owner changed after a later call of the batch may have run".
Cause (from reading the code): crates/api/src/call_router.rs `forward_request` abandons a keyed attempt as soon as the route changes, without waiting for the
former owner's `not_owner` reply. batch_order.rs `end_attempt` sets `has_run` for that unknown outcome, so `was_overtaken` refuses the earlier call.
Control: the same batches without the key, at the same time.
"""

# run: serial

import json
import threading
import time
import uuid
from collections import Counter

from harness import Verdict, require_condition, retry_request, run_case, start_cluster

SOURCE = """
export class Counter extends Entity {
  increment() { this.ctx.storage.kv.put("value", this.getValue() + 1); }
  getValue() { return this.ctx.storage.kv.get("value") ?? 0; }
}
"""
KINDS = ("control", "keyed")


def send_batches(cluster, kind, target, counts, stop_event):
    entity = {"class": "Counter", "name": "a"}
    call = {**entity, "method": "increment", "arguments": []}
    while not stop_event.wait(0.003):
        calls = [call, call, {**call, "idempotency_key": uuid.uuid4().hex} if kind == "keyed" else call]
        connection = cluster.start_request("POST", "/v1/batch", {"calls": calls}, target=target)
        for line in map(json.loads, connection.getresponse().read().splitlines()):
            if line.get("index") == 0:
                counts[kind][line.get("error", {}).get("message", "ok")] += 1
        connection.close()


def check_case():
    with start_cluster(SOURCE, node_count=6) as cluster:
        counts, stop_event = {kind: Counter() for kind in KINDS}, threading.Event()
        threads = [
            threading.Thread(target=send_batches, args=(cluster, kind, target, counts, stop_event))
            for kind in KINDS for target in list(cluster.nodes)
        ]
        for thread in threads:
            thread.start()
        try:
            deadline = time.monotonic() + 100
            while time.monotonic() < deadline and set(counts["keyed"]) <= {"ok"}:
                time.sleep(1)
                path = f"/v1/nodes/{cluster.get_location('Counter/a')['owner']}/drain"
                retry_request(lambda: cluster.send_request("PUT", path)).require_success()
                time.sleep(1.5)
                retry_request(lambda: cluster.send_request("DELETE", path)).require_success()
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        require_condition(set(counts["control"]) == {"ok"}, f"control: {counts['control']}")
        return Verdict(set(counts["keyed"]) == {"ok"}, f"results of the writes: {counts}")


run_case(check_case)
