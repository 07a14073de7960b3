# Rolled-back state stayed visible (fixed in part)

- **Found by:** the model that wrote the transaction rules.
- **Symptom:** After a `not_applied` failure, later calls saw its changes to WebSocket attachments, and to the fields of a busy instance.
- **Cause:** Neither was part of the transaction.
- **Fix:** Attachments, tags and auto-responses are rolled back with turns and savepoints, and a read-only call cannot change them. Fields cannot be rolled back, so later events wait while a stale instance has operations, once and for up to half of `host.max_queue_ms` (100 ms), and then reach a new instance. While an instance outlives a rollback of writes, the failed call's outcome is `unknown`, except after a temporary refusal of the log, which must stay retryable.
- **Later:** [rolled_back_field_stays_visible](rolled_back_field_stays_visible.md) covers work that outlasts that wait.
- **Test:** `change_of_a_socket_that_does_not_commit_has_no_effect`, `call_after_a_rollback_waits_for_the_work_in_progress_and_reaches_a_new_instance`, `synchronous_failure_beside_a_waiting_call_does_not_fail_that_call`; the case `known_rolled_back_state_stays_visible`.
