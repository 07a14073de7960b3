# A request that had timed out ended a stalled import

- **Found by:** a model that tested the data tools and had not written them.
- **Symptom:** During an outage of the object store, an import failed after 20 s instead of 5 minutes, although no request waited for it.
- **Cause:** The shorter timeout applied while any job was deferred, including abandoned requests and alarms.
- **Fix:** Only a request whose caller still waits counts.
- **Test:** `an_import_without_progress_is_refused_and_lets_reads_continue` in crates/runtime/tests/runtime/administration.rs.
