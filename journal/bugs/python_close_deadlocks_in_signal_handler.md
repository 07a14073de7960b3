# `Client.close()` deadlocked in a signal handler

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A handler that interrupted another `close()` never returned.
- **Cause:** `Thread.join` is not reentrant, and the stop was scheduled only by the first caller.
- **Fix:** Every caller schedules the stop, and polls a flag.
- **Test:** `test_a_close_can_interrupt_another_at_any_line`.
