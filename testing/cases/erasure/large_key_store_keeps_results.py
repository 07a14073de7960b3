"""`deleteAll()` and a deletion must erase the stored results of keyed reads, whatever the size of the key store.

Input: a name without a database gets 10 keyed reads with 60 KB results, a write, and `deleteAll()` or a deletion. The
retention is 4 s. The controls have one keyed read.
Expected: the results leave the bucket within 15 s after those of the controls.
Got: they are still there.
Cause: the first commit takes over a key store only up to 256 KiB, and neither operation erases a larger one.
"""

from bucket import SHORT_RETENTION_OPTIONS, Bucket, find_word
from harness import Cluster, Verdict, poll_until, run_case, start_cluster, wait_until

SOURCE = """
export class Report extends Entity {
  renderReport(word) { return word.padEnd(60000, "x"); }
  async writeValue() { await this.ctx.storage.put("key", 1); }
  async deleteAll() { await this.ctx.storage.deleteAll(); }
}
"""
OPERATIONS = ["deleteAll", "deletion"]


def store_and_erase_results(cluster: Cluster, operation: str, read_count: int) -> str:
    """Return the word with which the `read_count` results start."""
    entity, word = f"Report/{operation}-{read_count}", f"result_{read_count}_before_{operation}"
    for index in range(read_count):
        cluster.call_method(entity, "renderReport", word, headers={"Idempotency-Key": str(index)}).require_success()
    cluster.call_method(entity, "writeValue").require_success()
    wait_until(lambda: find_word(Bucket(cluster), word), f"{word} to be archived")
    if operation == "deleteAll":
        cluster.call_method(entity, "deleteAll").require_success()
    else:
        cluster.send_request("DELETE", f"/v1/entities/{entity}").require_success()
    return word


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=SHORT_RETENTION_OPTIONS) as cluster:

        def list_archived_words(words: list[str]) -> list[str]:
            return [word for word in words if find_word(Bucket(cluster), word)]

        words = [store_and_erase_results(cluster, operation, 10) for operation in OPERATIONS]
        control_words = [store_and_erase_results(cluster, operation, 1) for operation in OPERATIONS]
        wait_until(lambda: not list_archived_words(control_words), "the erasure of the controls", 45)
        is_erased = poll_until(lambda: not list_archived_words(words), 15)
        return Verdict(is_erased, f"the bucket has {list_archived_words(words)}")


if __name__ == "__main__":
    run_case(check_case)
