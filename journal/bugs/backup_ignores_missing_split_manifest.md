# A backup omitted the entities of a missing child manifest

- **Found by:** a model that tested backups and had not written it.
- **Symptom:** A backup was verified although it lacked entities.
- **Cause:** The tombstone's copy of the manifest stood in for the missing one.
- **Fix:** A backup copies the [epoch record](missing_child_manifest_rolls_back.md) before the manifests, and its verification checks it.
- **Test:** `a_manifest_from_before_a_checkpoint_failover_or_split_is_reported`; the case `backup_ignores_missing_split_manifest`.
