# A slow alarm handler's first retry came late

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A handler that failed after 16 s was retried after 15 s instead of 1 s.
- **Cause:** Each dispatch doubled the delay, also those that were skipped while the handler ran or during a quarantine.
- **Fix:** A failure schedules the retry from the number of attempts. A dispatch during a quarantine repeats after the first delay.
- **Test:** `the_backoff_of_an_alarm_does_not_grow_while_its_handler_runs`; the case `slow_alarm_failure_delays_retry`.
