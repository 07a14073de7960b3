# Archived pages blocked a large write for ever

- **Found by:** a model that tested the core and had not written it, from a stuck write in a differential load.
- **Symptom:** With `host.cache_mib=8` and `host.spill_mib=96`, a 30 MB write to an archived database of 80 MB got 503 on all 60 attempts.
- **Cause:** Pages were freed only while the spill files were over 7/8 full. The write's own pages passed that mark, and its rollback ended the
  excess. Pages that a transaction had fetched could likewise keep three quarters of the spill files from its writes.
- **Fix:** A refusal records a shortage of a quarter of the cached pages. It counts as excess until drops and releases have freed that much, or
  for 30 s. A write that finds the spill files full first takes the space of fetched pages. The cost: each attempt of a write that can never fit
  evicts a quarter of the cache.
- **Test:** `large_write_displaces_the_archived_and_fetched_pages_of_its_database` in crates/runtime/tests/runtime/memory_limits.rs. On a running
  cluster, with attempts 1.1 s apart that began right after the last commit, the ninth succeeded.
