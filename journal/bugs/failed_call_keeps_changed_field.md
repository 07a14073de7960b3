# Later calls committed a failed call's field

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A change stayed visible if it preceded a constraint violation or an await, or was in the closure of a local class.
- **Cause:** A failed write was no rollback, only the last turn was compared, and the hash skipped prototypes.
- **Fix:** A handler records a change in any of its turns. A failed write counts as a rollback for the fields. The hash follows prototypes that a turn has created.
- **Later:** [unhashed_field_change_stays_visible](unhashed_field_change_stays_visible.md).
- **Costs:** A constraint violation that fails a call drops an idle `Entity`.
- **Test:** `later_call_reads_no_change_from_an_earlier_turn_or_from_before_a_failed_write` and `later_call_reads_no_change_and_only_an_irreversible_one_fails_waiting_calls`.
