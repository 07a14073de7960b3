# A queued job escaped its call's rollback and permission

- **Found by:** a model that tested transactions and had not written them.
- **Symptom:** Behind another call in a queue like p-queue, a job debited and threw, and the debit stayed. A read-only call's job wrote.
- **Cause:** The job runs in the async context of the previous one.
- **Fix:** A function keeps [its author](../function-authors.md). Its writes also count for that call. Refusing a read-only call's job [was tried and removed](../function-authors.md#refusing-a-read-only-calls-job-tried-and-removed).
- **Test:** `the_exception_of_a_queued_job_rolls_back_only_its_own_writes`
