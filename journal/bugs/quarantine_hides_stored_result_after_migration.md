# A pending migration hid the stored result of a quarantined entity

- **Found by:** a model that tested the quarantine and had not written it.
- **Symptom:** After a deploy with a new migration, a retry got `quarantined` instead of its result.
- **Cause:** Migrations and the method check preceded the key's lookup.
- **Fix:** When either fails, the key is looked up without an instance.
- **Test:** `a_retry_gets_its_result_although_a_migration_fails`; the case `quarantine_hides_stored_result_after_migration`.
