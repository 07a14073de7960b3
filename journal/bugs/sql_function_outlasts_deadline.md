# One SQL function call outlasted its deadline

- **Found by:** a model that tested limits and deadlines and had not written it.
- **Symptom:** After one `instr()` on long strings, its entity could be neither called nor deleted.
- **Cause:** SQLite checks for an interrupt only between instructions.
- **Fix:** A patch also checks after each MiB that functions process, and inside `instr`, `replace`, `trim`, `LIKE` and `GLOB`. Cost: a few additions per function call. The parsing of one huge statement or full-text query is not covered.
- **Test:** `short_statements_and_long_function_calls_can_be_interrupted` in crates/storage/tests/storage/session.rs; the case `sql_function_outlasts_deadline`.
