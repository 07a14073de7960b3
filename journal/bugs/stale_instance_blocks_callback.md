# A stale instance blocks its own callback (open)

- **Found by:** a model that reviewed the restoration of fields and had not written it.
- **Symptom:** A call awaits an entity that calls back. Another call commits, changes a field and fails on a write. The first call gets 503 after more than 5 s. In 0.3.0 it succeeds.
- **Cause:** A change that follows a commit [is not undone](rollback_undoes_field_of_committed_write.md). The callback waits for a new instance, and the old instance waits for the callback.
- **Tried:** [Admitting the callback](rollback_deadlocks_callback.md) let it read rolled-back fields, and restoring such a change sold a seat twice. No further attempt was made.
- **Test:** The case `stale_instance_blocks_callback`, an expected failure.
