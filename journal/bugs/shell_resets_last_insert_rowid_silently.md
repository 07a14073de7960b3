# The SQL shell lost `last_insert_rowid()` without an error

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** After a failover, a statement stored the id 0. A pragma inside a transaction was lost too.
- **Cause:** The shell repeated statements on a new stream, which had only the pragmas that were sent alone.
- **Fix:** If a stream that has changed rows ends, the statement fails and names the lost counters. Pragmas inside transactions are recorded.
- **Test:** `expired_stream_keeps_pragmas_and_reports_lost_counters` in src/sql/stream.rs.
