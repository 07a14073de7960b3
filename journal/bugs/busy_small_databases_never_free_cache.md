# Busy small databases never freed a full cache

- **Found by:** a model that tested the core and had not written it.
- **Symptom:** 24 databases of 4 MB filled the caches, and each had up to 20 small writes a second. Another entity's 400 KB write got 503 for all of 60 s.
- **Cause:** A database was dropped only if its latest commit was archived, and [its pages were released](busy_entity_never_frees_full_cache.md)
  only above 8 MiB, since the archive may have no page source for a smaller one.
- **Fix:** During a [shortage](archived_pages_block_large_write.md), databases of any size release their pages. Their page source restores the
  entity when a page is missing. The cost: that can read up to 8 MiB for one page, if the disk cache lacks the database.
- **Test:** `large_write_displaces_the_archived_pages_of_small_databases_in_use` in crates/runtime/tests/runtime/memory_limits.rs. On a running
  cluster, all 40 such databases were then written.
