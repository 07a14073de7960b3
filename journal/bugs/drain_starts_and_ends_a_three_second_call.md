# A drain started a call of 3 s and then ended it

- **Found by:** a model that tested moves and had not written them.
- **Symptom:** A call that arrived 2.7 s into a drain got `call_interrupted`, with its first turn committed.
- **Cause:** The drain admitted it for its method's short mean, and gave it the deadline of the earlier work.
- **Fix:** Work that a drain admits gets the whole timeout from its own start.
- **Cost:** A drain can take twice `host.partition_drain_timeout_ms`.
- **Test:** `a_call_that_a_drain_has_started_gets_the_whole_timeout`
