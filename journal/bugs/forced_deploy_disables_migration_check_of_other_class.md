# A forced deploy accepted the discarded migrations of every class

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** After a forced deploy of another class, a restore accepted a database whose migration had been edited while its class was empty.
- **Cause:** `--force` declared all such migrations equivalent, in case an entity had been created during the edit.
- **Fix:** The history no longer keeps them. A forced deploy accepts only the migrations that it replaces.
- **Cost:** An entity that was created during such an edit needs an import, or a forced deploy of the old text and then of the new one.
- **Test:** `no_forced_deployment_accepts_the_migrations_that_an_empty_class_has_discarded` in crates/api/src/deployments/migration_history.rs.
