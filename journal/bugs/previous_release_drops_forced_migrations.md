# A change through 0.2.0 undid a forced deployment

- **Found by:** a model that tested configuration changes and had not written them.
- **Symptom:** Entities with the replaced migration answered `migration_failed`.
- **Cause:** Version 0.2.0 drops the migration history, and a host then loaded an empty one.
- **Fix:** A host rebuilds the history from the bundles, and stores it for later loads.
- **Test:** `an_edited_migration_is_refused_during_a_first_call_and_kept_without_the_history`; the case
  `previous_release_drops_forced_migrations`.
