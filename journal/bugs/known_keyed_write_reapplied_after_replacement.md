# A keyed write was applied again after a deletion, import or restore

- **Found by:** a model that tested idempotency keys and had not written it.
- **Symptom:** A resent call inserted its row a second time.
- **Cause:** Keys were stored only in the database that these operations replace.
- **Fix:** An import or restore copies the keys, without results. A deletion keeps the newest in memory until the next commit; for
  10 minutes, an owner that lacks them reads the state before the deletion from the archive. That read delays the first request to
  a recently deleted name. A deletion cannot keep them in pages, because listings, exports and the change feed take a name with
  pages for an entity.
- **Test:** `a_replacement_keeps_the_keys_of_the_old_database` and `a_deletion_keeps_the_keys_also_across_failovers`; the case
  `known_keyed_write_reapplied_after_replacement`.
