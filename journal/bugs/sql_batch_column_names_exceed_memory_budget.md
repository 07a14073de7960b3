# A batch's column names were counted too late

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** 10,000 `SELECT *` on an empty wide table got 413 only after a peak of 3.6 GB.
- **Cause:** The size was checked only after each value and after the last statement, and nothing was reserved.
- **Fix:** Column names and long values are measured and reserved before they are written.
- **Test:** `column_names_count_toward_the_response_limit` in crates/runtime/tests/runtime/memory_limits.rs; the case `sql_batch_column_names_exceed_memory_budget`.
