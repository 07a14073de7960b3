# A call that waited for its own timer was reset as stuck

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After another entity's rollback in the isolate, a job behind `tail.then` was ended 10 s past its deadline.
- **Cause:** The job started in the last turn of the lock's previous holder, so its timer counted as that call's.
- **Fix:** An entity is stuck only if all its operations are older than all its calls.
- **Test:** `call_that_runs_after_a_lock_is_not_reset_in_an_isolate_with_discarded_code`
- **Cost:** An entity that keeps starting operations beside a stuck call is reset only by `host.background_work_timeout_ms`.
