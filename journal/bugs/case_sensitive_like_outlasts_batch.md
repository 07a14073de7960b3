# `PRAGMA case_sensitive_like` outlasted its batch

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** Another entity could not create a partial index with `LIKE`.
- **Cause:** Turning the pragma off left `like()` non-deterministic on the pooled connection.
- **Fix:** A patch restores the flag. Rejected: closing the connection, which an instance with this setting would cause in every call.
- **Test:** `case_sensitive_like_affects_only_its_own_session` in crates/storage/tests/storage/guard.rs; the case `case_sensitive_like_outlasts_batch`.
