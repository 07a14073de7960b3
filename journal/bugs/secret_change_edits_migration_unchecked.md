# A secret's change edited a migration

- **Found by:** a model that tested deploys and had not written them.
- **Symptom:** `pindb secret put` changed a migration that reads `env`, and every entity of the class answered `migration_failed`.
- **Cause:** The change was checked only by loading the code.
- **Fix:** It is also refused if the classes or migrations then differ from the deployed ones. After a forced change, the recorded hashes keep the entities working.
- **Test:** `a_migration_s_text_changes_only_by_force_and_locks_out_no_entity` in tests/end_to_end/deployments/faults.rs.
