# A call that the log refuses ends its instance's timers (open)

- **Found by:** a model that had noted it without a test; another model reproduced it.
- **Symptom:** One call started a timer and returned. Backpressure refused a later call, and the timer never fired. Beside a waiting call it did.
- **Cause:** After a refusal of the log, only another call keeps the instance alive.
- **Tried:** In 0c5f9255 a timer kept it alive if the refused call had left no change of a field and no function. A model that had not written it found a loss, so it was undone:
  a property of a WebSocket or of `ctx` is not restored, and the retry got 200 without its write (`refused_call_keeps_state_outside_fields`).
- **Test:** `timer_outlives_a_call_that_the_log_refuses`, an expected failure. `timer_does_not_keep_a_property_of_the_context_that_a_refused_call_has_set` covers that loss.
