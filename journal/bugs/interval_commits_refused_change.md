# An interval committed the change of a refused call

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** A refused call had added an entry to a buffer, which an interval then stored.
- **Cause:** Without an unanswered call the fields were not restored, and the reset that replaced the restoration came only with the next event.
- **Fix:** The fields of an instance with any other work are restored. Whether it is also replaced is a separate decision.
- **Still open:** Timers read a change that [cannot be undone](rolled_back_field_fails_waiting_calls.md).
- **Test:** `interval_does_not_read_the_change_of_a_failed_call`.
