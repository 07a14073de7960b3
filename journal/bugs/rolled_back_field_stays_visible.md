# Later calls read the fields of a rolled-back turn

- **Found by:** the model that fixed `known_rolled_back_state_stays_visible`.
- **Symptom:** Beside a timer of 3 s, a later call read 0 rows from the table and 1 from a field. After a refusal of the log, an `Entity` with a waiting call kept its fields too, unlike in 0.3.0.
- **Cause:** Later events waited only 100 ms for a new instance. Waiting longer after every rollback would have ended every long poll.
- **Fix:** 49-object-graph-hash.patch hashes what the fields refer to after each turn of a busy instance. If a rolled-back turn has changed the hash, no later event reaches the instance, and a timeout resets it. If the log has refused a call's turn, the reset is immediate. Restoring the fields was rejected: it would put back a batch whose calls have failed, and the id of a timer that has fired.
- **Costs:** After such a turn X3 gives way: waiting calls can get `unavailable`, and later events can wait for 20 s (the case `rolled_back_field_fails_waiting_calls`). Fields with over 16,384 values always count as changed. Each turn of a busy instance visits up to that many values; its time was not measured.
- **Test:** `stale_fields.rs` and `waiting_call_does_not_keep_the_fields_of_a_call_that_the_log_refuses`.
- **Later:** [rolled_back_field_fails_waiting_calls](rolled_back_field_fails_waiting_calls.md) and [failed_call_keeps_changed_field](failed_call_keeps_changed_field.md).
