# A refused keyed call failed the waiting calls

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** Under backpressure, a keyed call that wrote and then awaited `sync()` reset the instance.
- **Cause:** The promises of its own rolled-back operations counted as work that it had left behind.
- **Fix:** The operations of a call that is refused in its first turn are discarded before its promises and functions are counted.
- **Later:** [refused_keyed_call_fails_waiting_calls](refused_keyed_call_fails_waiting_calls.md) covers the refusal of a later turn.
- **Test:** `call_that_the_log_refuses_can_be_retried_beside_a_waiting_call`; the case `refused_keyed_call_resets_waiting_calls`.
