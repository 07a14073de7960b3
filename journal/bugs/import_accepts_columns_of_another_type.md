# An import accepted columns of another type or default

- **Found by:** a model that tested imports and had not written them.
- **Symptom:** A file with TEXT columns counted as migrated, so the code got strings for integers, and NULL for a default.
- **Cause:** The comparison of schemas left out types and defaults, because tools spell them differently.
- **Fix:** It compares each column's affinity, and its default in one spelling.
- **Test:** `a_migrated_table_needs_its_affinities_and_defaults_and_has_nothing_further` in crates/runtime/tests/runtime/imported_files.rs.
