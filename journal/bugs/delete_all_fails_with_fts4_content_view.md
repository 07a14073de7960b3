# `deleteAll()` failed with an FTS4 table on a view

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** It failed with "no such table", and the rows stayed.
- **Cause:** The view was dropped first, and SQLite cannot open such an FTS4 table to drop it.
- **Fix:** Virtual tables are dropped before views. If the content is missing all the same, a placeholder table exists during the drop.
- **Test:** `delete_all_resets_the_header_and_drops_indexes_of_external_content` in crates/runtime/tests/runtime/migrations.rs; the case `delete_all_fails_with_fts4_content_view`.
