# A rollback undid the field of a committed write

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** A call committed a sale, updated or discarded its cache, and failed in a later turn. The instance sold the seat again.
- **Cause:** The restoration treated the call as if it had never run, although it had committed.
- **Fix:** [No snapshot outlives its turn](../field-snapshots.md), and none is restored if an earlier turn of the call has written.
- **Costs:** Such a rollback resets the instance, which can fail waiting calls.
- **Test:** `rollback_undoes_no_change_that_follows_a_commit_a_request_or_a_failed_write`.
