# A libSQL connection was unusable after its transaction timed out

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** `ROLLBACK` and every later statement got `transaction_closed`.
- **Cause:** An error has no new baton, and the old one says that a transaction is open.
- **Fix:** A request that starts with `ROLLBACK` or a close runs as in an aborted transaction, and returns a baton. Any other
  still fails, so no statement of the lost transaction commits by itself.
- **Test:** `a_rollback_makes_a_stream_usable_after_its_transaction_has_timed_out`; the case
  `libsql_connection_unusable_after_timeout`.
