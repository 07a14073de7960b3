# Statements after a closed stream's foreign key pragma delete child rows (open)

- **Found by:** a model that tested the startup and libSQL fixes and had not written them.
- **Symptom:** With `libsql` for Node.js or Python, `PRAGMA foreign_keys = OFF` succeeds, and later statements on that connection delete child rows
  without an error: a rebuild in two scripts, a rebuild after a script that reads the pragma back, a `REPLACE` or a `DELETE`.
- **Cause:** The client closes the pragma's stream. `run_sql_stream` does not record that if the request has the pragma and another statement.
  Where it is recorded, only `DROP TABLE` checks the record.
- **Tried:** No fix, since it was found too late for this build. [Two earlier fixes](prepared_foreign_keys_pragma_deletes_child_rows.md) covered other inputs.
- **Left to try:** Record every stream that closes with foreign keys off, and meanwhile refuse each stream statement that would run an `ON DELETE` action.
  That would also refuse other clients' intended cascades. The record would still expire, and a change of owner would still forget it.
- **Test:** the case `lost_pragma_still_deletes_child_rows`.
