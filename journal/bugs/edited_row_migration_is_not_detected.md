# An edit under 0.2.0 that changes only rows is not detected

- **Found by:** a model that tested upgrades and had not written them.
- **Symptom:** An entity that applied the earlier text of the migration is served without `migration_failed`.
- **Cause:** Version 0.2.0 stored only the number of applied migrations.
- **Fix:** No check can be exact. On 0.2.0, entity `a` applied `INSERT INTO entries VALUES (10)` and added 20. The migration was edited to
  insert 20, and entity `b` applied that and added 10. Then both added 1. Their exports were equal byte for byte, and both had sequence 2
  and a last commit after the edit. `a` must be refused and `b` served, but once their first commits have left the retention window, nothing
  that is stored tells them apart. Three inexact checks were rejected:
  - Comparing the rows with those that the migrations create refuses `b`, and every entity that has changed such a row.
  - Refusing every entity without hashes stops the whole class during an upgrade, even if the edit is older than all its entities. The
    only remedy would be `pindb deploy --force`, after which `a` is served as it is today.
  - A last commit before the edit proves the earlier text, but misses `a` and every other entity that is in use.

  Version 0.3.0 stores the same history for an edit under 0.2.0 as for a forced one, which must be accepted.
- **Later:** The second check was chosen after all. A refusal that names the class and its remedy is better than a silent wrong state, and the
  operator, who knows the edit, decides. The comparison of schemas is gone. The history has a field for a forced deployment, so one that 0.3.0 or 0.4.0 wrote
  needs the confirmation once more. SQL still runs on a refused entity, as after any failed migration, so that it can be repaired. An edit
  whose deployments have left the manifest, or no longer load, has left no record anywhere.
- **Test:** `a_database_without_hashes_is_refused_until_an_edit_is_confirmed` in crates/runtime.
