# An import accepted further columns and constraints

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** With a further NOT NULL column, every insert failed. With `UNIQUE ON CONFLICT REPLACE`, an insert deleted a row.
- **Cause:** The comparison ignored every element that no migration creates, also inside a migrated table.
- **Fix:** It ignores only further tables, indexes, views and triggers.
- **Test:** `a_migrated_table_needs_its_affinities_and_defaults_and_has_nothing_further` in crates/runtime/tests/runtime/imported_files.rs.
