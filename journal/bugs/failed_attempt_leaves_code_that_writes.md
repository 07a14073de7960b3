# A failed attempt left code that wrote

- **Found by:** a model that reviewed an earlier fix and had not written it.
- **Symptom:** A sibling in `Promise.all` wrote after its step had been retried or had failed. Conversely, a queue's job that started at the end of a timed-out attempt could not write before its first await.
- **Cause:** Only the async context identified an attempt's code, and a queue runs other jobs in that context.
- **Fix:** With an instance per call, the functions of which a failed attempt is [the author](../function-authors.md) cannot write. The jobs of other attempts and waiting calls can, also under a timed-out attempt.
- **Test:** `code_that_outlives_the_callback_of_a_failed_attempt_cannot_write`, `a_job_that_starts_at_the_end_of_a_failed_or_overdue_attempt_writes`
