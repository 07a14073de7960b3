# A libSQL batch of reads was refused in a grace period

- **Found by:** a model that reviewed the previous fixes and had not written them.
- **Symptom:** `BEGIN DEFERRED`, `SELECT` and `COMMIT` in one request got 503 beside a restarted step.
- **Cause:** Each `BEGIN` and `SAVEPOINT` counted as a write.
- **Fix:** The prediction tracks the transaction, and counts it only if it stays open after the request. It ignores the conditions of steps, so a skipped `COMMIT` lets a later write end the instance without a wait.
- **Test:** `retry_and_read_transaction_succeed_in_a_grace_period`, `predicts_writes_from_keywords`, `transaction_that_a_later_step_ends_is_no_write`
