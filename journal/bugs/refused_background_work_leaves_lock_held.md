# A refused commit of background work left its lock held

- **Found by:** a model that tested refused commits and had not written that code.
- **Symptom:** A `waitUntil` task violated a deferred foreign key during long polls. Its `isFlushing` flag stayed set, and five later entries were never written.
- **Cause:** The refusal cancels the task's `finally` block, but only unanswered calls counted as possible holders of a lock.
- **Fix:** The work of a call that was answered in an earlier turn counts too, so later calls get a new instance.
- **Test:** `later_call_does_not_find_the_lock_of_background_work_that_a_refusal_has_cancelled`.
