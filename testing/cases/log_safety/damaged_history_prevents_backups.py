"""After the runbook's repair of a damaged block, it must be possible to back the cluster up.

Input: one block of a segment is damaged, and its entity is exported, deleted and imported. In the control, the backup
precedes the damage.
Expected: `pindb cluster backup` makes a backup that can be restored.
Got: exit code 1 and an incomplete backup, until the block has left the retention window.
Cause: a backup is complete only if its whole history is intact, and it has no option to accept known damage.
"""

import subprocess

from bucket import Bucket
from harness import BINARY, Cluster, Verdict, require_condition, run_case, start_cluster

BLOB_BYTES = 90_000
OPTIONS = ["--set", "object_store.prefix=source", "--set", "log.segment_interval_ms=300"]


def run_backup(cluster: Cluster, prefix: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [BINARY, "cluster", "backup", "--config=.pindb/config/node-1.toml", "--bucket=pindb", f"--prefix={prefix}"],
        check=False,
        cwd=cluster.directory,
        env=cluster.environment | {"PINDB_OBJECT_STORE__PREFIX": "source"},
        capture_output=True,
        text=True,
        timeout=60,
    )


def damage_and_repair_entity(cluster: Cluster) -> None:
    cluster.execute_sql("Ledger/a", f"INSERT INTO entries VALUES (randomblob({BLOB_BYTES}))").require_success()
    control = run_backup(cluster, "control")
    require_condition(control.returncode == 0, f"the control backup failed: {control.stderr}")
    bucket = Bucket(cluster)
    segments = {key: body for key, body in bucket.read_objects("source/segments/").items() if len(body) > BLOB_BYTES}
    require_condition(segments, f"no segment has more than {BLOB_BYTES} bytes")
    for key, body in segments.items():
        damaged_body = bytearray(body)
        damaged_body[len(body) // 2] ^= 0xFF
        bucket.send_request("PUT", key, bytes(damaged_body))
    for command, *arguments in (["export", "a.sqlite"], ["delete"], ["import", "a.sqlite"]):
        exit_code, output = cluster.run_command("entity", command, "Ledger", "a", *arguments)
        require_condition(exit_code == 0, f"entity {command} failed: {output}")


def check_case() -> Verdict:
    with start_cluster(options=OPTIONS) as cluster:
        damage_and_repair_entity(cluster)
        backup = run_backup(cluster, "backup")
    return Verdict(backup.returncode == 0, f"the backup exited with {backup.returncode}: {backup.stderr[:400]}")


if __name__ == "__main__":
    run_case(check_case)
