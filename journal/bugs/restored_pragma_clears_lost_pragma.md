# Saving and restoring the foreign key pragma deletes child rows

- **Found by:** a model that tested [the lost pragma fix](lost_pragma_still_deletes_child_rows.md) and had not written it.
- **Symptom:** A connection turns foreign keys off, reads the pragma and restores that value. Its `REPLACE` then deletes child rows.
- **Cause:** The read ran on a new stream and returned 1, whose assignment cleared the flag.
- **Fix:** `PRAGMA foreign_keys` returns 0 while the flag is set. The table-valued function `pragma_foreign_keys` is unchanged.
- **Test:** `a_client_with_a_lost_pragma_reads_the_value_that_it_assigned` in crates/runtime/tests/runtime/sql_differential.rs.
- **Still open:** That function returns 1. The case `pragma_function_clears_lost_pragma` is an expected failure.
