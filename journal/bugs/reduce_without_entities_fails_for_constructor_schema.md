# A query with reduce and without entities fails on a constructor's table

- **Found by:** a model that tested queries and had not written them.
- **Symptom:** A prefix without entities gave "no such column" if no migration creates the table.
- **Cause:** The statement cannot be prepared without its table, so `results` had only `entity_name`.
- **Fix:** In that case the empty table gains each column that SQLite reports as missing.
- **Test:** `a_reduction_without_entities_may_name_the_columns_of_such_a_table`.
