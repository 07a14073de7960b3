# Durable calls that were resumed one at a time deadlocked

- **Found by:** a model that tested key stores and the fixes of durable calls, and had not written them.
- **Symptom:** Of two calls that had cancelled each other, one waited for the other, which was never resumed.
- **Cause:** The suspended call waited for the other's run without a timeout.
- **Fix:** It waits for 10 s, and twice as long after each timeout, so that long runs still get separated.
- **Test:** `two_calls_that_have_cancelled_each_other_can_wait_for_each_other`.
