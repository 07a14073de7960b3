"""The runbook "Repair a segment or a layer" lets a keyed call run twice, although its commit precedes the damage.

Trigger: a segment block of an uncached entity is damaged. The operator follows steps 1 to 4 word for word, with
`archive export --sequence N` and `delete --force`. A client, which got only errors meanwhile, retries a call from before N with
its opaque key. The call's row is in the export, but its key is not.
Cause: crates/runtime/src/idempotency, `copy_keys` drops the `LOST_KEYS` marker at an import, and the import drops the file's keys.
Control: the retry of a call with a timed key, which is refused.
"""

# run: serial

import re
import time

from buckets_harness import start_bucket_cluster
from damage_harness import (
    ENTITY,
    get_archived_sequence,
    put_object,
    read_object,
    read_values,
    restart_nodes,
    terminate_nodes,
)
from harness import Verdict, require_condition, retry_request, run_case, wait_until

SETTINGS = {"log": {"segment_interval_ms": 300}, "cluster": {"shutdown_timeout_ms": 3000, "startup_wait_ms": 300}}
PADDING_BYTES = 40_000


def check_case() -> Verdict:
    with start_bucket_cluster(SETTINGS, bucket_count=1) as cluster:
        bucket, names = cluster.buckets[0], ENTITY.split("/")
        keys = {"opaque": "order-17", "timed": f"pindb:{round(time.time() * 1000)}:order-18"}

        def send_calls() -> list:
            return [cluster.call_method(ENTITY, "appendValue", value, headers={"Idempotency-Key": key}) for value, key in keys.items()]

        retry_request(lambda: cluster.call_method(ENTITY, "appendValue", "first")).require_success()
        sequence = [response.require_success() for response in send_calls()][-1].json["sequence"]
        wait_until(lambda: time.sleep(0.3) or get_archived_sequence(cluster) == sequence, "the calls to be archived")
        cluster.append_value(ENTITY, "damaged", PADDING_BYTES)
        terminate_nodes(cluster)
        for key, size in bucket.list_objects().items():
            if key.startswith(("segments/", "layers/")) and size > PADDING_BYTES:
                body = bytearray(read_object(bucket, key))
                body[len(body) // 2] ^= 1
                put_object(bucket, key, bytes(body))
        restart_nodes(cluster, has_empty_disks=True)
        for node_id in cluster.nodes:
            cluster.wait_until_ready(node_id)

        cluster.require_pindb("quarantine", "add", *names)
        require_condition(cluster.run_pindb("entity", "export", *names, "entity.db")[0] == 1, "the entity is not damaged")
        output = cluster.require_pindb("archive", "export", *names, "entity.db", "--sequence", str(sequence), "--config", "node.toml")
        require_condition(cluster.run_pindb("entity", "delete", *names)[0] == 1, "the deletion needs no --force")
        cluster.require_pindb("entity", "delete", *names, "--force")
        cluster.require_pindb("entity", "import", *names, "entity.db", *re.findall("--resume-durable-calls", output))
        cluster.require_pindb("quarantine", "release", *names)

        responses, values = send_calls(), read_values(cluster)
        require_condition(values.count("timed") == 1, f"control: {responses=}, {values=}")
        return Verdict(values.count("opaque") == 1, f"{responses=}, {values=}")


run_case(check_case)
