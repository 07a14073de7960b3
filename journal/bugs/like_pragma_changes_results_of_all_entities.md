# `PRAGMA case_sensitive_like` changed `LIKE` in the whole process

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** After the pragma followed a write to an R*Tree, an indexed `LIKE` missed rows in every entity of the host.
- **Cause:** SQLite cannot register a function while the blob handle of the R*Tree is open, ignores that failure, and sets the flag on the shared built-in function.
- **Fix:** A patch always changes the connection's own copy of `like()`. Rejected: stopping after the failure, which would ignore the pragma silently.
- **Test:** `case_sensitive_like_affects_only_its_own_session` in crates/storage/tests/storage/guard.rs; the case `like_pragma_changes_results_of_all_entities`.
