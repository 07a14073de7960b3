# The repair runbook left a cached entity damaged

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After the export and `import --replace`, backups still failed. Once the disk cache was lost, the entity and its later writes were unreadable.
- **Cause:** A fix had removed the deletion from the runbook. A replay resumes after a damaged segment only at a deletion, which a replacement does not append.
- **Fix:** The runbook always deletes the entity. Its import has no `--replace`, so it refuses an entity that was not deleted.
- **Test:** `the_repair_by_export_deletion_and_import_keeps_the_alarm` and `the_repair_of_a_quarantined_entity_neither_loses_nor_repeats_a_message` follow the steps. No test reads the runbook.
