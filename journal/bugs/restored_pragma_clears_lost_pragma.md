# Saving and restoring the foreign key pragma deletes child rows

- **Found by:** a model that tested [the lost pragma fix](lost_pragma_still_deletes_child_rows.md) and had not written it.
- **Symptom:** A connection turns foreign keys off, reads the pragma and restores that value. Its `REPLACE` then deletes child rows.
- **Cause:** The read ran on a new stream and returned 1, whose assignment cleared the flag.
- **Fix:** `PRAGMA foreign_keys` returns 0 while the flag is set. The table-valued function `pragma_foreign_keys` at first still
  returned 1, with the same effect. The patch of SQLite now answers both, and a `SELECT` that names the function loads the flag.
- **Rejected:** Loading the flag for every `SELECT`, which would also cover a view of the function. The lookup can need the object store,
  so reads would fail during its outage.
- **Test:** `a_client_with_a_lost_pragma_reads_the_value_that_it_assigned` in crates/runtime/tests/runtime/sql_differential.rs.
