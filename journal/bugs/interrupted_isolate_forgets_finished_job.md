# An interrupted isolate lost the record of a finished job

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** Another entity ran a keyed call's queued function, and the isolate was then interrupted. The call counted as `not_applied`, and ran again.
- **Cause:** The record of that effect was dropped with the isolate.
- **Fix:** The counter of [large_heap_retry_repeats_finished_job](large_heap_retry_repeats_finished_job.md) outlives the isolate.
- **Test:** `function_that_another_entity_has_run_counts_after_an_interrupt`.
