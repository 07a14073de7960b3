# The change feed reported failed timers as deletions

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** Each failed run of a timer to a name without a database appeared as a `deletion`.
- **Cause:** The receiver [raises its sequence with a commit without pages](failing_timer_recreates_deleted_receiver.md), as a deletion does.
- **Fix:** That commit has the flag `KEEPS_ABSENT_ENTITY`, and is reported as a `commit`. The flag shares its bit with one of key stores, so earlier releases decode it.
- **Test:** `a_failed_timer_to_an_absent_entity_is_no_deletion`
