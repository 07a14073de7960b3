# A postponed SQL write ended a short call

- **Found by:** a model that tested SQL writes beside long handlers and had not written them.
- **Symptom:** A write that had waited for a grace period ended a call of 3 s after under 2 s, although calls get 5 s.
- **Cause:** The blocking wait was half of the write's remaining time, and calls had overtaken the write until then.
- **Fix:** A write whose remaining time cuts that wait short gets `unavailable` with `not_applied` if a handler other than the alarm or a durable call still runs.
- **Test:** `postponed_write_is_refused_if_it_cannot_wait_for_a_short_call`
