# Two durable calls cancelled each other forever

- **Found by:** a model that ran random concurrent programs on a cluster.
- **Symptom:** Neither call finished, because each resumed run rolled back a savepoint that had woken the other.
- **Cause:** A run that another call cancelled did not lengthen the delay, so a run longer than that delay never finished.
- **Fix:** A run that has itself cancelled a durable call counts as a resumption, so the delay doubles until one call finishes. Random jitter would not help runs that are longer than its range. Runs that outlast the longest delay, 256 s by default, can still cancel each other until one call is abandoned.
- **Fixed later:** [long_durable_calls_cancel_each_other](long_durable_calls_cancel_each_other.md).
- **Test:** `two_calls_that_cancel_each_other_both_finish`.
