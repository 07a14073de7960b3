# An export kept the FTS5 terms of deleted rows

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** All 500 terms of a large deletion were in the file.
- **Cause:** `optimize` keeps delete markers if an empty level lies above its output, and does nothing with a single segment.
- **Fix:** A patch makes FTS5 drop the markers in the first case, and adds a command that always rewrites an FTS3, FTS4 or FTS5 index. `rebuild` was no option: it fails on a contentless table, and changes a partial index.
- **Test:** `an_export_has_no_deleted_terms_after_a_large_deletion_or_an_earlier_merge`, `an_export_has_no_delete_marker_of_an_index_with_one_segment`.
