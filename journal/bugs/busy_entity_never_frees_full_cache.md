# A busy entity never freed a full cache

- **Found by:** a model that tested memory limits and had not written the code.
- **Symptom:** With full spill files, large inserts got 503 for as long as the entity also had small commits.
- **Cause:** Written pages left the cache only with their whole database, which needed an idle entity whose latest commit was archived.
- **Fix:** Under pressure, the written pages are marked, and a later write removes the mark. Once the archive has that commit, the database
  gets a page source from it, and the pages that are still marked can be dropped. Stopping writes until the archive has caught up was
  rejected: it would refuse the small commits too, and would help neither a replacement nor an entity with an open export.
- **Test:** `database_in_use_grows_beyond_the_caches` in crates/runtime/tests/runtime/memory_limits.rs; the case `busy_entity_never_frees_full_cache`.
