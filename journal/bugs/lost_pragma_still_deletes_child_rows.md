# Statements after a closed stream's foreign key pragma delete child rows

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** With `libsql` for Node.js or Python, `PRAGMA foreign_keys = OFF` succeeds, and later statements on that connection delete child rows
  without an error: a rebuild in two scripts, a rebuild after a script that reads the pragma back, a `REPLACE` or a `DELETE`.
- **Cause:** The client closes the pragma's stream. `run_sql_stream` does not record that if the request has the pragma and another statement.
  Where it is recorded, only `DROP TABLE` checks the record.
- **Fix:** The entity stores a flag for each client whose latest pragma is `OFF`, as a row among its idempotency keys, so a change of owner
  keeps it. While it is set, a patch makes SQLite fail that client's statement as soon as a foreign key action changes a row. A trace of the
  Node.js and Python packages showed that only the token and `X-Libsql-Client-Version` identify the next stream's client. A TCP connection
  does not: pools and proxies replace and share them. The identity is part of the stream id, so no message changed.
- **Rejected:** Keeping foreign keys off for the client would silently disable them for its other connections. SQLite's mode that treats
  actions as `NO ACTION` would let such a connection's `REPLACE` silently keep child rows.
- **Cost:** A stream's request with a statement other than `SELECT` looks up one key. Setting or clearing the flag is one more commit. After a
  script that leaves foreign keys off, all connections with that token and library have their cascades refused until they turn them on.
- **Still open:** [Another connection can clear the flag](other_connection_clears_lost_pragma.md).
- **Test:** `a_client_with_a_lost_pragma_runs_no_foreign_key_action_even_after_a_failover` and its neighbors in
  crates/runtime/tests/runtime/sql_differential.rs, and tests/applications/libsql.test.ts.
