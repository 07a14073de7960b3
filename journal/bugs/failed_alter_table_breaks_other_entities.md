# A failed `ALTER TABLE` changed the schema of other entities

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** Valid inserts failed with "table users has 2 columns".
- **Cause:** SQLite keeps the parsed schema of a failed statement, and the connection returned to the pool because the schema cookie was unchanged.
- **Fix:** A connection whose parsed schema has changed is never reused, and the failing transaction reloads its own schema. Rejected: closing the connection after every schema statement, which includes each `CREATE TABLE IF NOT EXISTS` that does nothing.
- **Test:** `a_failed_schema_statement_leaves_the_schema_unchanged` in crates/storage/tests/storage/guard.rs; the case `failed_alter_table_breaks_other_entities`.
