# A migration that failed at its commit gave `sql_error`

- **Found by:** a model that tested migrations and had not written it.
- **Symptom:** After a foreign key violation at a migration's commit, every call got `sql_error`, also the retry of an applied
  call.
- **Cause:** The commit's error was passed on unchanged, and migrations ran before the key's lookup.
- **Fix:** The error is `migration_failed`, and a call that cannot get an instance still gets its stored result.
- **Test:** `a_retry_gets_its_result_although_a_migration_fails`; the case `migration_commit_failure_reported_as_sql_error`.
