# An imported dump gave a full-text index other rows

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** The manual's `.dump | import` succeeded, and a search in an external-content index then returned wrong rows.
- **Cause:** `.dump` renumbers the rows of a table without an `INTEGER PRIMARY KEY`, and copies the index with the old rowids.
- **Fix:** The command runs each such index's own integrity check on the loaded dump, and refuses a mismatch. The manual's command preserves rowids. A rebuild would hide the mismatch, but would also fill an index that is meant to be partial.
- **Test:** `a_dump_that_renumbers_the_rows_of_a_full_text_index_is_refused` in src/sql/dump.rs.
