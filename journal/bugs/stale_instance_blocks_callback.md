# A stale instance blocked its own callback

- **Found by:** a model that reviewed the restoration of fields and had not written it.
- **Symptom:** A call awaits an entity that calls back. Another call commits, changes a field and fails on a write. The first call gets 503 after more than 5 s. In 0.3.0 it succeeds.
- **Cause:** A change that follows a commit [is not undone](rollback_undoes_field_of_committed_write.md). The callback waits for a new instance, and the old instance waits for the callback.
- **Tried:** [Admitting the callback](rollback_deadlocks_callback.md) let it read rolled-back fields, and restoring such a change sold a seat twice.
- **Fix:** The earlier attempt guessed from the call depth, and so admitted unrelated calls. An entity call now lists the calls that have led to it, and the stale instance accepts it only if one of them is its own and still runs.
- **Costs:** The callback reads the changed fields, like the call that awaits it. A forwarded entity call has a new message version under V3, with up to 20 bytes for each caller. A callback still waits for the reset during a rolling upgrade, behind an unrelated call of its sender, or if another call's code sends it, as a batcher does.
- **Test:** `stale_callbacks.rs`, which restores `instance_with_stale_fields_accepts_the_callback_of_its_entity_call`, and `callers_are_forwarded_only_in_an_upgraded_cluster`. The case passed and was deleted.
