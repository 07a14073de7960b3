# A deploy missed a class's first call

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** An edited migration was accepted while a call went on to create an entity with the old one. The entity then refused
  all calls, also after `--force`.
- **Cause:** The check listed only stored entities, and then forgot the class's hashes.
- **Fix:** If the class seems empty, hosts delay its new requests and wait for its work in progress, and the check lists again.
  The old hashes are kept, so `--force` repairs an entity of a host that missed this.
- **Test:** `an_edited_migration_is_refused_during_a_first_call_and_kept_without_the_history`,
  `only_a_forced_deployment_accepts_the_migrations_of_a_class_that_seemed_empty`; the case
  `deploy_check_misses_first_call_in_progress`.
