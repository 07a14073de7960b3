# Long durable calls cancelled each other until one was abandoned

- **Found by:** the model that fixed `durable_calls_cancel_each_other_forever`.
- **Symptom:** Of two calls whose runs were longer than the longest retry delay, one was abandoned after 20 resumptions.
- **Cause:** Only the backoff separated their runs.
- **Fix:** A call that has cancelled another is not resumed while another such call runs, up to [a timeout](serialized_durable_calls_deadlock.md). The flag is in memory, so after a reset they cancel each other once more.
- **Test:** `two_calls_that_cancel_each_other_both_finish`, with two further settings; the case passed on a cluster.
