# An upload lacked the commits of its -wal file

- **Found by:** a model that tested the data tools and had not written it.
- **Symptom:** The import got 200, without the latest rows.
- **Cause:** The main file does not show whether it is complete.
- **Fix:** A file in WAL mode needs `checkpointed=true`, which the command sends. Cost: other uploaders must add it.
- **Test:** `files_are_exported_and_imported_through_any_node`; the case `known_http_import_drops_wal_commits`.
