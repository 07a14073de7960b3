# A database larger than the caches could not be restored or exported

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** Each restore got 503, and so did each export after `ANALYZE`.
- **Cause:** A replacement kept all its staged pages and its source's pages in the cache. An export with derived data copied the database whole.
- **Fix:** Staged pages are [freed once they are archived](busy_entity_never_frees_full_cache.md), and the replacement waits for that. The
  source's pages are freed as they are read. The export's copy holds only the pages that the purge changes.
- **Test:** `database_larger_than_the_caches_is_restored_and_exported` in crates/runtime/tests/runtime/memory_limits.rs; the case `large_database_cannot_be_restored`.
