# `ROLLBACK` after a timeout reset a Hrana stream's counters

- **Found by:** a model that tested recent fixes and had not written them.
- **Symptom:** `total_changes()` and `last_insert_rowid()` lacked the changes of the transaction that had timed out.
- **Cause:** The stream continues from its baton, and the connection state took its counters only at a transaction's end.
- **Fix:** The state includes the open transaction's counters. The `ROLLBACK` also resets the baton's `defer_foreign_keys`.
- **Test:** `a_rollback_after_a_timeout_keeps_the_counters_and_resets_deferred_foreign_keys`; the case
  `rollback_after_timeout_loses_stream_counters`.
