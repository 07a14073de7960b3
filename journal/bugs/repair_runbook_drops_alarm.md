# The runbook's repair dropped the alarm

- **Found by:** a model that tested the runbooks and had not written them.
- **Symptom:** After an export, a deletion and an import, the alarm and any unfinished durable calls were gone.
- **Cause:** The alarm is metadata outside the file, and an import dropped the file's calls. Nothing could put either back.
- **Fix:** An export reports both, and an import takes `--alarm-time-ms` and `--resume-durable-calls`. They are not the default, since an imported copy would then repeat the original's payments.
- **Test:** `the_repair_by_export_deletion_and_import_keeps_the_alarm`, `an_import_can_resume_the_calls_of_a_deleted_entity`.
