# An import accepted a file without some constraints

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** A file without its migration's collation, `AUTOINCREMENT` or generated column counted as migrated.
- **Cause:** The comparison used only what pragmas report, and lowercased string literals.
- **Fix:** `schema_elements.rs` also parses each table's definition. It compares collations, generated columns, conflict clauses, rowid aliases, `AUTOINCREMENT`, `STRICT`, and all of a foreign key.
- **Test:** `a_file_needs_every_clause_of_a_table_in_any_spelling`.
