# A failed import discarded a deleted entity's keys

- **Found by:** a model that tested recorded requests against the promises and had not written the code.
- **Symptom:** After a failover during an import into a deleted name, a resent write was applied again.
- **Cause:** The new owner looked for the keys only in the commit before the latest, and only if the latest had no pages.
- **Fix:** It goes back through recent commits without a database. The page count of a staged commit gives the length of its import, so one step
  skips all of it.
- **Test:** `a_failed_import_keeps_the_keys_of_a_deleted_entity`; the case `failed_import_forgets_deleted_keys`.
