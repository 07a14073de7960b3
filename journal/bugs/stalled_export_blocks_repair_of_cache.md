# A stalled export kept a damaged database from being restored

- **Found by:** a model that read the code and had not written it.
- **Symptom:** After a spill file had lost a page, the entity refused writes for as long as an export was open.
- **Cause:** A database with a snapshot was never dropped.
- **Fix:** A damaged one is, and its snapshots fail with a transient error.
- **Test:** `a_stalled_export_does_not_delay_the_restore_of_a_damaged_database`.
