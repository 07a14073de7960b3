# A call was charged for the migration before it

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** After a migration of over 10 s of CPU time, a call of 10 ms got `limit_exceeded`.
- **Cause:** The limit was compared with the CPU time of the whole slice, which ran both.
- **Fix:** Each interrupt counts from its own first check.
- **Test:** `a_call_is_not_charged_for_the_migration_before_it` in crates/runtime/tests/runtime/migrations.rs.
