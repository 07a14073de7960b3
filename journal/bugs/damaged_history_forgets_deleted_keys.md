# Damaged history discards a deleted entity's keys

- **Found by:** a model that reviewed the fix of `store_error_forgets_deleted_keys`.
- **Symptom:** A write that is resent after the deletion is applied again.
- **Cause:** The only copy of its key is damaged, so the retry cannot be distinguished from a new request.
- **Fix:** None was tried. Refusing the name's requests for 10 minutes would prevent it, but would also block the deletion and recreation by which an
  operator replaces a damaged entity.
- **Test:** The expected failure `damaged_history_does_not_admit_a_retry_after_a_deletion`.
