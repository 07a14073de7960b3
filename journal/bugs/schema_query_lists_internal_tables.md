# Some schema queries listed internal tables

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** `SELECT * FROM sqlite_master ORDER BY rowid` listed `_pindb_*` and `__kv`.
- **Cause:** The filter had no rowid for such a query, so the query ran without the filter.
- **Fix:** The filter always has the three names of the rowid, which a patch hides from `*`. `VALUES` and subqueries of writes are filtered too.
- **Test:** `schema_queries_list_only_the_tables_of_the_application` in crates/runtime/tests/runtime/sql_differential.rs; the case `schema_query_lists_internal_tables`.
