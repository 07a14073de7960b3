# A retry lost the error of a `blockConcurrencyWhile` callback

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** The first request got `application_error`, and its retry `call_interrupted`.
- **Cause:** The exception ends the instance, and that path stored no result.
- **Fix:** The reset commits the error for each keyed call that may have had an effect.
- **Test:** `a_retry_gets_the_error_that_ended_the_instance`; the case `retry_loses_error_thrown_in_block`.
