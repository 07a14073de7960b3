# A script of short statements outlasted the CPU limit

- **Found by:** a model that tested limits and deadlines and had not written it.
- **Symptom:** 20,000 different statements held an entity and a core for minutes.
- **Cause:** SQLite counts the instructions between two interrupt checks for each statement.
- **Fix:** Every application statement checks for an interrupt before it is prepared. Cost: one clock read per statement.
- **Test:** `short_statements_and_long_function_calls_can_be_interrupted` in crates/storage/tests/storage/session.rs; the case `sql_script_outlasts_cpu_limit`.
