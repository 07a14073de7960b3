# A query returns the rows of a migration that cannot commit

- **Found by:** a model that tested queries and had not written it.
- **Symptom:** A pending migration violated a deferred foreign key. Calls got `migration_failed`, but a query returned the orphan row.
- **Cause:** The query runs migrations in a transaction that never commits.
- **Fix:** It makes the commit's checks of foreign keys.
- **Test:** `a_pending_migration_that_cannot_commit_fails_the_query`.
