# A table rebuild that was split over migrations deleted child rows

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** With `PRAGMA foreign_keys = OFF` and `DROP TABLE` in different migrations of one commit, the drop cascaded. Version 0.2.0 kept the rows.
- **Cause:** The record that foreign keys had been turned off ended with each migration, not with the transaction.
- **Fix:** Each migration resets only the settings, and the record lasts for all pending migrations. Cost: a later migration of the same commit that relies on a cascading `DROP TABLE` fails for its orphans, and must delete the rows first. Rejected: keeping the setting itself, which would silently stop the cascades of later migrations.
- **Test:** `a_rebuild_that_is_split_over_migrations_keeps_child_rows` in crates/runtime/tests/runtime/sql_differential.rs; the case `split_migration_deletes_child_rows`.
