# Dormant entities stayed in memory after a read

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** After one read of each, 60,000 dormant entities stayed cached with a page cache of 16 MiB.
- **Cause:** A small database was dropped only if the disk cache had it, which a read of a dormant entity does not cause. Nothing bounded the others.
- **Fix:** A dormant one is dropped anyway. Active ones that the disk cache lacks are bounded by `host.cache_mib`.
- **Cost:** The next call to such an entity reads the object store, and no longer the spill files.
- **Test:** `dormant_entities_that_are_only_read_stay_within_the_cache`, `the_entities_that_a_disk_cache_lacks_are_bounded_by_the_page_cache`.
