# A queued job's rolled-back transaction left its flag to another call

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** The call of an earlier job kept the instance, trusted the flag, and confirmed a write that was gone.
- **Cause:** The handler of the async context became the only one to continue, and in a queue that is another call's.
- **Fix:** If the function that rolls back is another unanswered call's, the whole turn is rolled back.
- **Test:** `call_that_runs_a_queue_does_not_trust_the_flag_of_a_job`
