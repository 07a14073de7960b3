# A rollback undid a `catch` block

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** A method discarded its stale cache after a `UNIQUE` violation. Every later call failed in the same way.
- **Cause:** The restoration also undid the changes that followed the exception.
- **Fix:** The fields are hashed at the turn's first failed write, and are not restored if they change after it.
- **Costs:** Such a rollback resets the instance, which can fail waiting calls. That includes a `finally` block that releases a lock, if another change remains.
- **Test:** `rollback_undoes_no_change_that_follows_a_commit_a_request_or_a_failed_write`.
