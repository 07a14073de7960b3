# A released lock counted as a changed field

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A call set a flag, violated a `UNIQUE` constraint and cleared the flag in `finally`. The reset that followed failed a waiting transfer.
- **Cause:** A handler's record of a change stayed set after it had undone the change.
- **Fix:** The record is cleared if the handler's own turns lead back to the hash from before its first change.
- **Still open:** The reset remains if the call began on an idle instance, shared a turn, or overlapped another call's change. That is part of `rolled_back_field_fails_waiting_calls`.
- **Test:** `failed_write_of_a_call_that_undoes_its_changes_keeps_the_waiting_calls`.
