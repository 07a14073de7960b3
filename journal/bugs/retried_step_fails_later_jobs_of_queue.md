# A retried step failed the later jobs of a queue

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** After one transient failure in a queue like p-queue, the writes of all later jobs threw, in other calls too.
- **Cause:** The queue starts each job in the context of the previous one, whose attempt [had lost its permission to write](timed_out_attempt_commits_a_steps_final_writes_again.md).
- **Fix:** Only an attempt that has timed out loses it, and only until its callback settles.
- **Test:** `a_failed_attempt_does_not_keep_later_jobs_of_its_queue_from_writing`
- **Cost:** Code that outlives its attempt's callback can write, as in 0.5.0, since it cannot be told from a later job. Refusing only the continuations of operations that were pending at the failure is wrong too: an attempt whose first queued job has ended has started another step's job, with its operations. A job that starts synchronously at the end of an overdue one still cannot write before its first await.
