# An aborted canary's migration went on, and its code then ran

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** The entity answered nothing until the migration had ended. The waiting call then wrote with the aborted code, 43 s after the abort.
- **Cause:** The class was selected once, before the migration.
- **Fix:** A migration stops once the deployed class lacks it, and the class is selected again after every attempt.
- **Test:** `a_withdrawn_migration_stops_and_its_call_runs_the_deployed_code` in crates/runtime/tests/runtime/migrations.rs.
