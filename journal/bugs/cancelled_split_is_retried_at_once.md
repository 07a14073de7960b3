# A cancelled split stalled its partition again and again

- **Found by:** a model that tested drains and had not written them. The bug was never released.
- **Symptom:** Beside overlapping calls of 2.2 s, a due split held its partition's WebSocket messages and alarms for half of the time.
- **Cause:** Only returns, rebalancing and relief left out a partition that had just been skipped. That was harmless until a drain could be cancelled.
- **Fix:** Splits and moves of hot entities leave it out for those 30 s too.
- **Test:** `a_split_that_a_long_call_prevents_is_not_retried_at_once` in the fleet simulation.
