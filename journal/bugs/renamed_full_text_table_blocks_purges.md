# A full-text table with the name of one of its columns blocked purges

- **Symptom:** After such a rename by an earlier release, every purge of the entity failed, so deleted terms stayed in the bucket.
- **Cause:** The table's hidden column has the table's name, so SQLite cannot open it, and a merge is a command to the table.
- **Fix:** The merge of any table that cannot be opened runs on an alias, whose shadow tables share the original's root pages. It replaces the rewritten definition of an FTS4 table without content.
  Renaming the column in the definition would not cover `rank` and `docid`. The table itself stays unusable.
- **Test:** `an_index_with_the_name_of_its_column_is_purged`, and `a_large_index_that_was_renamed_to_any_of_its_columns_is_purged_and_stays_intact`.
