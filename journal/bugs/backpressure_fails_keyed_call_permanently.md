# Backpressure failed a keyed call permanently

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** After a 429, each retry got `application_error`, although nothing had been stored. The retry of an `sql_error` got that code too.
- **Cause:** Any refusal was stored as the key's failure if the call might have left work in the instance.
- **Fix:** A refusal of the log is never stored. If work may be left, the instance is reset, and the call is `not_applied`. Cost: waiting calls then fail, as in 0.3.0. A permanent refusal is stored with its code, as status 4 or 5 of `_pindb_results`, for which 0.3.0 answers `call_interrupted`.
- **Test:** `work_that_a_refused_call_has_queued_does_not_outlive_it`, `retry_of_a_permanent_refusal_gets_the_same_error`; the case `backpressure_fails_keyed_call_permanently`.
