# A backup with corrupt metadata was verified

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** Its fork answered no call.
- **Cause:** Bundles and groups were checked only by name.
- **Fix:** `verify`, backups and forks read the bundles and the other manifests, and check their hashes.
- **Test:** `commands_report_each_kind_of_damaged_object`; the case `backup_with_corrupt_objects_is_verified`.
