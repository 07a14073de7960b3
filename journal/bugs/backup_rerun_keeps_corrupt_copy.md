# A rerun of a backup kept a corrupt copy

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** It failed although its source was repaired.
- **Cause:** It skipped every segment and layer that the destination had.
- **Fix:** Each pass copies again the objects that the last verification named. The case also showed that a second pass could update a cached log manifest that it had just replaced, so a copy now evicts it.
- **Test:** `a_segment_that_failed_verification_is_copied_again`; the case `backup_rerun_keeps_corrupt_copy`.
