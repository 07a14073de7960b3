# A read-only request rewrote an FTS4 index

- **Found by:** a model that tested the SQL interfaces and had not written it.
- **Symptom:** `SELECT optimize(t) FROM t` committed through every read-only route.
- **Cause:** `sqlite3_stmt_readonly` is true for a query whose function writes.
- **Fix:** A statement that calls `optimize()` counts as a write. If any other read-only statement makes the first page change of a transaction, the transaction fails. Rejected: `PRAGMA query_only`, which would fail the flush of FTS5 changes that another call of the same turn has made.
- **Test:** `a_read_only_query_cannot_optimize_a_full_text_index` in crates/storage/tests/storage/guard.rs; the case `read_only_sql_commits_fts4_optimize`.
