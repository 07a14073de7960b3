# The repair runbook lost the messages that waited for the entity

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A retry between the deletion and the import created an empty entity. The import overwrote its writes, and dropped the timers of the file.
- **Cause:** Nothing held deliveries between the two commands.
- **Fix:** The entity is quarantined from before the export until after the import, so its senders keep their messages.
- **Test:** `the_repair_of_a_quarantined_entity_neither_loses_nor_repeats_a_message`.
