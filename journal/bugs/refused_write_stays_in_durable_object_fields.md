# A refused write stayed in a `DurableObject`'s fields

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** An increment that was `not_applied` was read from a cached field, and committed by the next call.
- **Cause:** Since the fix of `refused_commit_fails_waiting_calls`, an instance with other work outlived a refused commit.
- **Fix:** A `DurableObject` is reset when a turn with writes is refused, or when a transaction callback that awaits a timer rolls back earlier writes. Cost: its waiting calls fail, as in 0.3.0. After a refusal of the log, an `Entity` is reset too, unless another call is waiting.
- **Later:** [rolled_back_field_stays_visible](rolled_back_field_stays_visible.md) covers an `Entity` with a waiting call.
- **Test:** `durable_object_is_reset_when_its_writes_are_refused`, `timer_does_not_keep_the_fields_of_a_call_that_the_log_refuses`; the case `refused_write_stays_in_durable_object_fields`.
