# The example's reports crashed on a file of version 0.3.0

- **Found by:** a model that tested the fixes and had not written them.
- **Symptom:** `reports.py` stopped with `no such column: loaded_sequence`.
- **Cause:** The fix of `reports_ignore_restore` changed the schema, and `CREATE TABLE IF NOT EXISTS` kept the old tables.
- **Fix:** One transaction upgrades the file and clears its cursor, so that all entities are loaded. The daily totals stay,
  because the feed may no longer have their events.
- **Test:** `test_the_examples_reports_upgrade_a_file_of_version_0_3_0`.
