# A keyed durable call ran again after a deletion, import or restore

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** The retry of a durable call that one of these operations had ended ran from the start, with new step keys.
- **Cause:** The key of an unfinished durable call is only in `_pindb_durable_calls`, and the transfer of keys read only
  `_pindb_results`.
- **Fix:** The transfer reads both tables. It leaves out a key whose call the new database resumes, so that retries get that
  call's result.
- **Test:** `the_retry_of_a_call_that_an_import_or_a_deletion_has_ended_does_not_run`; the case
  `durable_call_runs_again_after_replacement`.
