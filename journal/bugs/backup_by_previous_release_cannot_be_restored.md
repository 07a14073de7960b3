# A backup by 0.3.0 during an upgrade could not be restored

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** Both commands of the restore failed with "the manifest is an earlier version".
- **Cause:** Upgraded nodes write epoch records, which 0.3.0 copies after the manifests, so a record could be ahead of its manifest.
- **Fix:** A copy whose identity has no nonce is by 0.3.0. `pindb archive` and `pindb cluster backup` ignore its records, and a fork deletes them.
- **Test:** `commands_report_each_kind_of_damaged_object`; the case `backup_by_previous_release_cannot_be_restored`.
