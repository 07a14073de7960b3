# A released lock counted as a changed field

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A call set a flag, violated a `UNIQUE` constraint and cleared the flag in `finally`. The reset that followed failed a waiting transfer.
- **Cause:** A handler's record of a change stayed set after it had undone the change.
- **Fix:** The record is cleared if the handler's own turns lead back to the hash from before its first change.
- **Later:** [Deltas](../field-snapshots.md) also cover a call that began on an idle instance or overlapped the change of another field. A lock that passes to another call still causes the reset.
- **Test:** `failed_write_of_a_call_that_undoes_its_changes_keeps_the_waiting_calls`.
