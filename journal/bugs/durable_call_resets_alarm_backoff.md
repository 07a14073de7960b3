# Durable calls reset the backoff of an alarm

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A failing handler ran twice for each durable call, always with `retryCount` 0.
- **Cause:** Setting and removing the resume marker counted as a new alarm.
- **Fix:** The queue keeps the attempts and the retry time with the application's own alarm time. A dispatch before the retry time does not start the handler.
- **Test:** `durable_calls_do_not_shorten_the_backoff_of_an_alarm`; the case `durable_call_resets_alarm_backoff`.
