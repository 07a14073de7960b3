# A rebuild through libSQL's Rust client deleted child rows

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With the Python package `libsql`, `PRAGMA foreign_keys = OFF` succeeded, and the table rebuild after it deleted all child rows.
- **Cause:** That client describes a statement in one request, and runs it and closes the stream in a second. Only a stream's first request had the refusal of a lone pragma.
- **Fix:** Any request that turns foreign keys off, only sets pragmas and closes its stream is refused, and describing a pragma no longer applies it. A second tester showed that this was not enough: Python's `executescript` hides the error, and after Node's `db.pragma()` the stream closes with the next statement. So the owner remembers both for 10 minutes, and meanwhile refuses a stream's `DROP TABLE` that would delete child rows. A change of owner in the middle of the rebuild forgets that; the pragma's documented lifetime is still its stream.
- **Fixed later:** [A pragma inside a longer script, `REPLACE` and `DELETE`](lost_pragma_still_deletes_child_rows.md).
- **Test:** `a_stream_that_only_turns_foreign_keys_off_is_refused` and `a_drop_after_the_end_of_a_stream_without_foreign_keys_keeps_child_rows` in crates/runtime/tests/runtime/sql_differential.rs.
