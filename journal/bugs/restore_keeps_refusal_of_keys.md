# A restore kept the refusal of unknown keys

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** After a deletion whose keys were lost, new keys still got `unavailable` after a restore.
- **Cause:** The row `LOST_KEYS` was not copied, but a restored state from after the deletion had its own.
- **Fix:** `copy_keys` deletes that row from the replacement.
- **Test:** `a_restore_of_a_state_with_lost_keys_ends_the_refusal`.
