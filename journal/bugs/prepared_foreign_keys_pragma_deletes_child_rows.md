# A rebuild through libSQL's Rust client deleted child rows

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With the Python package `libsql`, `PRAGMA foreign_keys = OFF` succeeded, and the table rebuild after it deleted all child rows.
- **Cause:** That client describes a statement in one request, and runs it and closes the stream in a second. Only a stream's first request had the refusal of a lone pragma.
- **Fix:** Any request that turns foreign keys off, only sets pragmas and closes its stream is refused, and describing a pragma no longer applies it. A client that keeps the stream for one more statement and then closes it, as Node's `db.pragma()` does outside a transaction, sends the same requests as a program that needs the setting for just that statement. That stays valid, and the manual says to send a rebuild as one script.
- **Test:** `a_stream_that_only_turns_foreign_keys_off_is_refused` in crates/runtime/tests/runtime/sql_differential.rs.
