# Stale reads that waited for pages took every thread

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** With the store at 2 s, stale reads of 80 large databases stopped all turns of their host for seconds.
- **Cause:** A snapshot's page source called itself local although it reads through the owner's database. Its readers therefore needed no page fault permit, and could take the last free isolate.
- **Fix:** The source is local only while the owner's database has no remote pages.
- **Test:** `stale_reads_that_wait_for_pages_leave_threads_for_cached_entities` in crates/runtime/tests/runtime/snapshot_page_faults.rs.
