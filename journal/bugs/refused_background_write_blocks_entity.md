# A refused write of background work blocks its entity (open)

- **Found by:** a model that tested the fix of `refused_background_work_leaves_lock_held` and had not written it.
- **Symptom:** A `waitUntil` task violated a deferred foreign key during an entity call of 25 s. The next call got 504 after 10 s, although the class has no fields.
- **Cause:** That fix. A turn on an idle instance has no hash, so its task may hold a lock, and later calls wait for a new instance.
- **Tried:** Nothing yet. The fix stays, because the lock stayed held for as long as the instance lived. A hash before such a turn would tell the two apart.
- **Test:** the case `refused_background_write_blocks_entity`.
