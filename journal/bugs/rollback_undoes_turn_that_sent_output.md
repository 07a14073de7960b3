# A rollback undid a turn that had sent output

- **Found by:** a model that tested the restoration of fields and had not written it.
- **Symptom:** A payment returned to its queue after it was sent, and a closed WebSocket was listed as open.
- **Cause:** Only storage writes ended the snapshot that covered several turns.
- **Fix:** That snapshot is removed. A message, a request or a cleared timer in an earlier turn also prevents the restoration of the last one.
- **Costs:** Such a rollback resets the instance, which can fail waiting calls.
- **Test:** `rollback_undoes_no_change_that_follows_a_commit_a_request_or_a_failed_write` and `rollback_does_not_restore_the_id_of_a_timer_that_an_earlier_turn_has_cleared`.
