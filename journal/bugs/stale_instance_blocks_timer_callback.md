# An instance with stale fields blocks the callback of a timer

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A timer, or work that no call awaits, calls an entity that calls back. After a rollback with an irreversible change, the callback waits until the instance is reset, and the work never finishes. 0.3.0 finishes it.
- **Cause:** The instance accepted only the callbacks of unanswered calls and of `waitUntil` work.
- **Fix:** It also accepts a callback while the handler that has caused it has an unfinished entity call. A constructor's code, which belongs to no call, names itself with the call id 0.
- **Cost:** Such a callback reads the changed fields, like the timer that awaits it.
- **Test:** `instance_with_stale_fields_accepts_the_callback_of_work_that_no_call_awaits`.
