# A nested step wrote after the timeout of the enclosing step

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** The method caught the `TimeoutError` and cancelled an order. A retry of the nested step then set it to paid.
- **Cause:** Only the start of a nested step checked the enclosing attempt.
- **Fix:** Each write and retry checks all enclosing attempts. They count once their step has failed, since a retry adopts a running nested step.
- **Test:** `a_running_nested_step_neither_writes_nor_retries_after_the_last_timeout_of_the_enclosing_step`
