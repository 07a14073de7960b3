# A log from before the upgrade had no progress record

- **Found by:** a model that fixed another bug in these records.
- **Symptom:** After a rolling upgrade, the deletion or rollback of an idle log's manifest was not detected.
- **Cause:** Records are written only at protocol version 3, and only when a manifest changed.
- **Fix:** A host records its logs when the cluster reaches that version.
- **Test:** `an_idle_log_from_before_the_upgrade_gets_a_progress_record`.
