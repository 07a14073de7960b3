# A failure without writes rejected another call's `sync()`

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A durable call ended half done with "its transaction was rolled back".
- **Cause:** The rollback that ends a failed statement's transaction also discarded syncs.
- **Fix:** That rollback keeps them.
- **Test:** `failure_without_writes_does_not_reject_another_calls_sync`; the case `sync_rejected_by_other_calls_failure`.
