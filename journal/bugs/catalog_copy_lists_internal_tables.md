# Two forms of catalog query listed the `_pindb_*` tables

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `pragma_table_list()` and `CREATE TABLE … AS SELECT … FROM sqlite_master` were not filtered.
- **Cause:** The filter is a common table expression, which takes no parentheses and was only put before a whole statement.
- **Fix:** Empty parentheses are removed, and the query of `CREATE TABLE … AS` is filtered.
- **Test:** `copies_of_the_catalog_omit_internal_tables` in crates/storage/tests/storage/guard.rs.
