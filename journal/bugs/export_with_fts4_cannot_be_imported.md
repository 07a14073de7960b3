# An export with FTS4 could not be imported

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** The import refused an export with a partial external-content index. After a rename of the content table, the export failed.
- **Cause:** `integrity_check` compares such an index with its content, and evaluates `CHECK` constraints. SQLite opens the content to merge the index.
- **Fix:** The import omits those comparisons. The export merges the index under a contentless definition.
- **Test:** `every_export_can_be_imported`.
