# A call that the log refused ended its instance's timers

- **Found by:** a model that had noted it without a test; the model that fixed it reproduced it.
- **Symptom:** One call started a timer and returned. Backpressure refused a later call, and the timer never fired. Beside a waiting call it did.
- **Cause:** After a refusal of the log, only another call kept the instance alive, although the fields of an instance with a timer are restored too.
- **Fix:** A timer or other operation keeps it alive if the refused call has left no change and no function. Such a call is `not_applied` also without an idempotency key.
- **Cost:** As beside a waiting call, later events wait up to half of `host.max_queue_ms` for the instance's work to end.
- **Unchanged:** The refusal of a timer's own turn, of an alarm or WebSocket event, or of a call whose changes stay [resets the instance](backpressure_stops_flush_interval.md), and the constructor runs with the next event.
- **Test:** `timer_outlives_a_call_that_the_log_refuses`.
