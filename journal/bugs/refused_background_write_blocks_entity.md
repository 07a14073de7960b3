# A refused write of background work blocks its entity

- **Found by:** a model that tested the fix of `refused_background_work_leaves_lock_held` and had not written it.
- **Symptom:** A `waitUntil` task violated a deferred foreign key during an entity call of 25 s. The next call got 504 after 10 s, although the class has no fields.
- **Cause:** That fix. A turn on an idle instance has no hash, so its task may hold a lock, and later calls wait for a new instance.
- **Fix:** [Every turn has a hash from before its code](../field-snapshots.md).
- **Test:** `refused_background_work_that_changes_no_field_keeps_the_waiting_calls`.
