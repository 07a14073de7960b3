# An SQL write held all calls beside a long durable call

- **Found by:** a model that reviewed the previous fix and had not written it.
- **Symptom:** Beside a step of 2 minutes, each SQL write held the entity for 15 s, so calls with a timeout of 10 s got 504.
- **Cause:** The write waited for the alarm or a durable call at the head of the entity's queue.
- **Fix:** After 5 s it waits in a queue of writes only.
- **Test:** `call_overtakes_the_sql_writes_that_wait_for_a_long_alarm_or_step`
- **Cost:** A call or a read can overtake an unanswered write of its own connection. One comparison per job.
