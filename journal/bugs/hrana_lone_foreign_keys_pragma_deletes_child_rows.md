# A rebuild with one Hrana stream per statement deleted child rows

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** `drizzle-kit push` with the dialect `sqlite` reported success, and all child rows were gone.
- **Cause:** The pragma was accepted in a stream that closed at once. Only batches had the refusal.
- **Fix:** A stream that closes in its first request, only sets pragmas and leaves foreign keys off gets a statement error. Cost: such a client now stops with an error.
- **Test:** `a_stream_that_only_turns_foreign_keys_off_is_refused` in crates/runtime/tests/runtime/sql_differential.rs; the case `hrana_lone_foreign_keys_pragma_deletes_child_rows`.
