# `PRAGMA temp.user_version` passed a value between entities

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** One entity read the value that another had set.
- **Cause:** The guard ignored the schema name of a pragma, and the temporary database belongs to the pooled connection.
- **Fix:** Setting `user_version` or `application_id` there is refused. Pragmas that inspect `temp` still run, because schema tools send them.
- **Test:** `connection_state_cannot_be_changed` in crates/storage/tests/storage/guard.rs; the case `temp_pragma_leaks_between_entities`.
