# A short retention window discarded a deleted entity's keys

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** With a retention of 4 s, a write that was resent 20 s after the deletion, and after a move, was applied again.
- **Cause:** A new owner reads the keys from the entity's history, and went on without them if that had expired.
- **Fix:** Expired history counts like [damaged history](damaged_history_forgets_deleted_keys.md), so unknown keys are refused. Keeping the
  history longer would break the bound on the erasure of deleted rows.
- **Costs:** With `archive.retention_seconds` below `host.idempotency_min_lifetime_seconds`, new keyed calls of a deleted name can get 503 after
  a move or an eviction, until that lifetime has passed.
- **Test:** `no_read_error_admits_a_retry_after_a_deletion`; the case `short_retention_forgets_deleted_keys`.
