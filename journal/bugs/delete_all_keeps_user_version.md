# `deleteAll()` kept `user_version`

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** A class that versions its schema with the pragma failed every later call with "no such table".
- **Cause:** Only the objects of the schema were dropped.
- **Fix:** `user_version` and `application_id` are reset, and the statistics tables are dropped too.
- **Test:** `delete_all_resets_the_header_and_drops_indexes_of_external_content` in crates/runtime/tests/runtime/migrations.rs; the case `delete_all_keeps_user_version`.
