# A queued job escaped its call's rollback and permission

- **Found by:** a model that tested transactions and had not written them.
- **Symptom:** Behind another call in a queue like p-queue, a job debited and threw, and the debit stayed. A read-only call's job wrote.
- **Cause:** The job runs in the async context of the previous one.
- **Fix:** A function keeps [its author](../function-authors.md). Its writes also count for that call, and a waiting read-only call's job cannot write.
- **Test:** `the_exception_of_a_queued_job_rolls_back_only_its_own_writes`, `a_queued_job_of_a_waiting_read_only_call_cannot_write`
- **Cost:** A helper that a read-only long poll without a timer has created lazily cannot write in other calls' later turns while that poll waits.
