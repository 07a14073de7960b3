# A late restore undid a deletion

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** After a failover with slow and failing store reads, a deleted entity existed again, and later commits reused sequences of the log.
- **Cause:** A restore that the prefetch had overtaken was installed whenever `is_restoring` was set. The read of a deleted entity's keys sets
  that flag too, and the archive did not have the deletion yet, so the restored sequence looked current.
- **Fix:** A restore is installed only in an entity that has no database in memory, as a prefetched copy already was.
- **Test:** `a_restore_that_the_prefetch_has_overtaken_does_not_undo_a_deletion`; the case `late_restore_undoes_deletion`.
