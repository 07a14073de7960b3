# An import blocked reads during an outage of the object store

- **Found by:** a model that checked a record of requests against the promises, and had not written the code.
- **Symptom:** An import filled the backlog, and reads of its cached entity timed out.
- **Cause:** A replacement holds back the entity's requests, and repeated a refused commit for up to `host.max_timeout_ms`.
- **Fix:** It fails with `archive_backlog` after 20 s without a commit if other work waits, and otherwise after 5 minutes.
- **Test:** `an_import_without_progress_is_refused_and_lets_reads_continue`, in crates/runtime/tests/runtime/administration.rs.
- **Cost:** Reads still wait up to 20 s for each attempt. With a store that takes over 20 s for a segment, a large import into a busy entity
  fails.
