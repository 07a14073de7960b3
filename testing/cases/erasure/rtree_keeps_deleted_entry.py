"""A deleted row should leave the bucket within about two retention windows.

Input: a row is deleted from an R-tree. Its four coordinates spell a marker. The control is a row of an ordinary table,
which the same commit deletes.
Expected: the marker leaves the bucket together with the control.
Got: it stays.
Cause: an R-tree node is a blob that keeps the bytes of its last cell, which `secure_delete` does not overwrite.
"""

import struct

from bucket import SHORT_RETENTION_OPTIONS, Bucket, find_word
from harness import Verdict, run_case, start_cluster, wait_until

MARKER, CONTROL_MARKER = "Aq7xZk3wBv9jYm5p", "Hn4tRc8eLs2uGd6f"


def check_case() -> Verdict:
    with start_cluster(options=SHORT_RETENTION_OPTIONS) as cluster:
        bucket = Bucket(cluster)
        cluster.execute_sql(
            "Ledger/a",
            "CREATE VIRTUAL TABLE boxes USING rtree_i32 (id, min_x, max_x, min_y, max_y)",
            f"INSERT INTO boxes VALUES {(1, *struct.unpack('>4i', MARKER.encode()))}",
            f"INSERT INTO entries VALUES ('{CONTROL_MARKER}')",
        ).require_success()
        wait_until(lambda: find_word(bucket, MARKER) and find_word(bucket, CONTROL_MARKER), "the rows to be archived")
        cluster.execute_sql("Ledger/a", "DELETE FROM boxes", "DELETE FROM entries").require_success()
        wait_until(lambda: not find_word(bucket, CONTROL_MARKER), "the erasure of the control", 100)
        keys = find_word(bucket, MARKER)
    return Verdict(not keys, f"{len(keys)} objects contain the deleted coordinates")


if __name__ == "__main__":
    run_case(check_case)
