# A restore drops timers while the page cache is full

- **Found by:** a model that tested messages and had not written it.
- **Symptom:** A restore answered 200, and all 3,000 timers of the entity were gone.
- **Cause:** A failed write of the new database became `sql_error`, which counted as damage of the old one, so the outbox was skipped. A failed page read of the new database had the same effect.
- **Fix:** [One conversion](../read-errors.md) asks the session for the cause. A table is omitted only if a scan of the old one alone finds damage.
- **Test:** `a_restore_keeps_the_messages_or_fails_if_the_cache_has_no_space_for_their_copy`.
