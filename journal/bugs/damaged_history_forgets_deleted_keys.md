# Damaged history discards a deleted entity's keys

- **Found by:** a model that reviewed the fix of `store_error_forgets_deleted_keys`.
- **Symptom:** A write that is resent after the deletion is applied again.
- **Cause:** The only copy of its key is damaged, so the retry cannot be distinguished from a new request.
- **Fix:** A row with the time of the deletion takes the place of the keys, and the name's next commit stores it. For 10 minutes, a call or
  SQL batch with an unknown key gets `unavailable`. Deletions, requests without a key, imports and restores run. An import or restore ends the
  refusal: it is the runbook's repair, and keeps no keys of a damaged database in any case.
- **Costs:** The clients' `call` always sends a key, so it fails on such a name for those 10 minutes. The first keyed request after an
  activation makes one more lookup.
- **Test:** `damaged_history_does_not_admit_a_retry_after_a_deletion` and `an_import_ends_the_refusal_that_follows_damaged_keys`. On a cluster
  with one flipped byte in a segment and a killed owner, the retry stored a second row before the fix, and got 503 after it.
