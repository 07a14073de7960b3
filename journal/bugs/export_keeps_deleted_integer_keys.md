# An export kept the integer keys of deleted rows

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** 111 of 300 deleted card numbers were in the file.
- **Cause:** A table's interior page keeps a deleted row's rowid as a divider.
- **Fix:** The export lowers each divider to the highest live rowid of its subtree, while it streams. That takes 16 more bytes of memory per page.
- **Test:** `an_export_has_no_deleted_row_id`.
