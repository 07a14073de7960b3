# `changes()` was stale inside a trigger

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** `UPDATE ...; INSERT ... WHERE changes() = 0` in a trigger skipped the insert.
- **Cause:** The replacement of `changes()` used a saved value until `total_changes()` rose, which a step without rows does not cause.
- **Fix:** A patch adds a setter for SQLite's own counters, and the replacement functions are gone.
- **Test:** `changes_counts_the_previous_statement_of_a_trigger` in crates/runtime/tests/runtime/sql_differential.rs; the case `changes_function_stale_in_trigger`.
