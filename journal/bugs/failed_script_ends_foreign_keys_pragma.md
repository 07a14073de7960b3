# A failed script ends its foreign key pragma

- **Found by:** the model that wrote the fix that causes it.
- **Symptom:** A script fails between its `OFF` and its `ON`. The same connection's `DELETE` then deletes child rows, unlike in SQLite.
- **Cause:** Such a script sets no flag, [so that other processes can cascade](failed_script_blocks_cascading_deletes.md).
- **Partial fix:** libSQL's Rust client (0.9.30, `batch_inner` in src/hrana/stream.rs) discards its baton after a close request only if no
  request of the pipeline has failed. The script fails anyway, so its close request now fails with the same error, and the response has a
  baton with foreign keys off. The connection runs as in SQLite up to and including its first successful statement or transaction that closes
  the stream. The baton has the request count 0, so it cannot expire, which would block that client for good.
- **Cost:** The client words the script's error as `stream error` instead of `api error`.
- **Still open:** Foreign keys are on in the connection's next stream, which is
  [indistinguishable from another connection's](other_connection_clears_lost_pragma.md). That stream follows the script at once with
  `@libsql/client`, which keeps nothing of a response, and with the Rust client's `transaction()`, which opens a second stream. So it does if
  the script began inside a transaction: after a failed close request, the client would not learn that the transaction has ended.
- **Tried and undone:** Setting the flag when the script's stream closes. That [refused other processes' deletes](failed_script_drops_other_deletes.md).
- **Test:** "a failed script leaves foreign keys off for its own connection" and "the stream of a failed script does not expire" in
  tests/applications/libsql.test.ts. The case `failed_script_ends_foreign_keys_pragma` is an expected failure.
- **Since then:** [A new design](../libsql-foreign-keys.md) has replaced this one, and its tests.
