# A slow or failed scan discarded a deleted entity's keys

- **Found by:** a model that reviewed the fix of `store_error_forgets_deleted_keys`.
- **Symptom:** After a page read of 1.1 s, or a failed one during the deletion, a resent write was applied again.
- **Cause:** The scan stopped after 1 s and reported success. After a failed scan, the owner asked the archive for a commit that it did not have yet,
  and took the error for expired history.
- **Fix:** The scan has no time limit, and the deletion's response precedes it. Until the commit is archived, requests get `unavailable`. Cost: the next
  request to the name waits for the scan of up to 65,536 keys.
- **Test:** `a_slow_scan_keeps_the_keys_of_a_deleted_entity`, `a_deletion_is_answered_while_its_key_read_is_blocked` and
  `a_deletion_whose_key_read_fails_gets_the_keys_once_the_history_is_archived`.
