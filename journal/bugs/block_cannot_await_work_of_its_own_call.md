# `blockConcurrencyWhile` could not await its own call's work

- **Found by:** a model that reviewed the fix of `block_admits_work_started_outside_callback`.
- **Symptom:** A callback that awaited a request which its call had started beside it, or in an earlier callback, reset the instance. Version 0.3.0 completed it.
- **Cause:** Only the operations of unfinished callbacks could complete.
- **Fix:** While those callbacks have no operation, the operations that their own handlers have started since the block can complete. Other handlers' operations stay deferred, since they could overwrite the callback's writes.
- **Test:** `callback_can_await_what_its_own_call_has_started_beside_it`.
