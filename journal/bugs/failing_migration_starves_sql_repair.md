# A failing migration starved its repair

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** With 10 calls a second and a migration that failed after 1 s, every request got 504, also the SQL that would repair the data.
- **Cause:** Each request ran the migration again.
- **Fix:** The entity keeps the failure while its class and sequence are unchanged, for ten times the attempt's duration. Each write still causes another attempt.
- **Test:** `a_failed_migration_does_not_run_again_for_each_waiting_request` in crates/runtime/tests/runtime/migrations.rs.
