"""The data of a failed import must leave the bucket within about two retention windows, also after a failover.

Input: a file is imported into each of two existing entities, and their owner is killed once the bucket has a word of
both files. The retention is 4 s. The control entity then gets a write, and the other gets no request.
Expected: 15 s after the control's word has left the bucket, the other word has left it too.
Got: it is still in the current layer.
Cause: an entity's metadata does not show staged pages, so a successor erases them only with the entity's next commit.
"""

import contextlib
import sqlite3

from bucket import SHORT_RETENTION_OPTIONS, Bucket, find_word
from harness import Cluster, Verdict, poll_until, require_condition, retry_request, run_case, start_cluster, wait_until

OWNER, WORD, CONTROL_WORD = "node-2", "importedsurname", "controlsurname"
ENTITY, CONTROL_ENTITY = "Ledger/site:site-2:a", "Ledger/site:site-2:control"


def create_file(cluster: Cluster, entity: str, word: str) -> bytes:
    """Create `entity`, and return its export with `word` added."""
    cluster.call_method(entity, "appendValue", 0).require_success()
    path, file_path = f"/v1/entities/{entity}/database", cluster.directory / f"{word}.sqlite"
    file_path.write_bytes(cluster.send_request("GET", path).require_success().body)
    with contextlib.closing(sqlite3.connect(file_path)) as database, database:
        database.executemany("INSERT INTO entries VALUES (?)", [[word], ["x" * 15_000_000]])
    return file_path.read_bytes()


def check_case() -> Verdict:
    with start_cluster(node_count=5, options=SHORT_RETENTION_OPTIONS) as cluster, contextlib.ExitStack() as stack:
        bucket = Bucket(cluster)
        words = {ENTITY: WORD, CONTROL_ENTITY: CONTROL_WORD}
        files = {entity: create_file(cluster, entity, word) for entity, word in words.items()}
        cluster.set_faults(f"/nodes/{OWNER}", delay_ms=400)  # Makes the imports slow enough to be interrupted.
        for entity, body in files.items():
            path = f"/v1/entities/{entity}/database"
            stack.callback(cluster.start_request("PUT", path, body, target=OWNER, timeout_s=60).close)
        wait_until(lambda: find_word(bucket, WORD) and find_word(bucket, CONTROL_WORD), "the archived words")
        cluster.kill_node(OWNER)

        def is_erased(word: str) -> bool:
            retry_request(lambda: cluster.call_method(CONTROL_ENTITY, "appendValue", 1)).require_success()
            return not find_word(bucket, word) and not find_word(bucket, word)

        wait_until(lambda: is_erased(CONTROL_WORD), "the control's word to leave the bucket", 100)
        poll_until(lambda: is_erased(WORD), 15)
        keys = find_word(bucket, WORD)
        row_counts = cluster.query_column(ENTITY, "SELECT count(*) FROM entries")
        require_condition(row_counts == [1], f"the import was not interrupted: {row_counts=}")
    return Verdict(not keys, f"after the control's data left the bucket, {len(keys)} objects have the imported word")


if __name__ == "__main__":
    run_case(check_case)
