# A query without entities failed on a constructor's table

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** A prefix without entities gave "no such table" if the class creates its tables in its constructor.
- **Cause:** The columns then come from an empty database with only the migrations.
- **Fix:** A missing table there gives no rows, and only the column `entity_name`. [A reduce statement](reduce_without_entities_fails_for_constructor_schema.md) may name others.
- **Test:** `a_query_without_entities_may_name_a_table_that_no_migration_creates` in crates/runtime/tests/runtime/queries.rs.
