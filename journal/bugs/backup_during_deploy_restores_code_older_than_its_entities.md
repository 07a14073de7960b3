# A backup held code that was older than its entities

- **Found by:** a model that tested backups and had not written it.
- **Symptom:** In the fork of a complete backup, an entity answered `schema_too_new`.
- **Cause:** The deployments were copied together with the partition manifests, so a deploy and a checkpoint could fall between the two.
- **Fix:** They are copied after the last partition manifest.
- **Test:** `a_backup_copies_the_deployments_after_every_partition_manifest`.
