# A failed script ended its foreign key pragma

- **Found by:** the model that wrote the fix that caused it.
- **Symptom:** A script fails between its `OFF` and its `ON`. The same connection's `DELETE` then deletes child rows, unlike in SQLite.
- **Cause:** Such a script sets no flag, [so that other processes can cascade](failed_script_blocks_cascading_deletes.md).
- **Fix:** libSQL's Rust client (0.9.30, `batch_inner` in src/hrana/stream.rs) discards its baton after a close request only if no request of
  the pipeline has failed. The script fails anyway, so its close request now fails with the same error, and the response has a baton with
  foreign keys off. The connection's next statement runs as in SQLite. If that one succeeds and closes the stream, it sets the flag. A process
  that exits, only queries, or runs `ON` after the error sets none. The baton has the request count 0, so it cannot expire, which would
  block that client for good. A request that began inside a transaction sets the flag at once, since the client would not learn that
  the transaction has ended.
- **Cost:** If the script's connection goes on writing, all connections with its token and library have their cascades refused until one turns
  foreign keys on, as after any script that leaves them off. The client words the script's error as `stream error` instead of `api error`.
- **Not covered:** `@libsql/client` documents each call as a separate connection, and keeps nothing of a response. The Rust client's
  `transaction()` opens a second stream, which has no baton. Both are [indistinguishable from another connection](other_connection_clears_lost_pragma.md).
- **Test:** "a failed script leaves foreign keys off for its own connection" and the next test in tests/applications/libsql.test.ts.
