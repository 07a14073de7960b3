# A timed-out attempt commits a step's final writes again

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** The first attempt timed out, the second succeeded, and the first then stored the payment's row again.
- **Cause:** The timeout ended only the wait. The attempt kept its call's permission to write.
- **Fix:** The writes of an attempt that has timed out throw, from after its abort listeners until its callback settles. The host refuses the write without the read-only mechanism, which would end a shared instance.
- **Cost:** One comparison for each switch of context and each write, not measured.
- **Test:** `an_abandoned_attempt_can_read_but_not_write`, `a_nested_step_of_a_timed_out_attempt_runs_only_for_a_retry`
