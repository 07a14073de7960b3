# Backpressure stopped a constructor's interval

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** An interval never ran again while long polls kept its instance alive.
- **Cause:** The refusal cancelled the constructor's handler with its timers, and nothing retries those.
- **Fix:** That of [backpressure_leaves_mutex_locked](backpressure_leaves_mutex_locked.md).
- **Test:** `refusal_of_the_log_resets_an_instance_whose_interval_it_cancels`.
