# The probe of an owner waited for its own request's transaction

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** After a peer connection was reset for 0.2 s, a libSQL `COMMIT` waited 5 s, and its transaction was rolled back.
- **Cause:** The [probe](unkeyed_waiting_calls_are_reordered.md) was an ordinary job of the entity, so it waited for the open transaction.
- **Fix:** The probe has an empty idempotency key, which the owner refuses before it looks up the entity. Version 0.3.0 does the same.
- **Test:** `probe_is_answered_without_a_job_of_the_entity`.
