# A dry run ignored the limits on a commit and on CPU time

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** With a lowered `log.max_commit_mib`, the dry run passed, and the entity then answered 413.
- **Cause:** The trial compared its commit only with `host.max_database_mib`.
- **Fix:** It also applies the log's limit and `host.max_migration_cpu_ms`.
- **Test:** `dry_run_applies_the_limits_on_a_commit_and_on_cpu_time` in tests/end_to_end/deployments/dry_run.rs.
