# A polled alarm never finished after its own rollback

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** An alarm or a step of 7 s caught a rollback that had changed a field. A poll ended it after 5 s, each time that it started again.
- **Cause:** Events always waited 5 s for the handler of such an instance.
- **Fix:** The wait doubles each time that it restarts an alarm, a durable call or a message, and stays so while the entity is active.
- **Test:** `polled_alarm_that_has_rolled_back_finishes_after_the_closing_timeout`
- **Cost:** Events can wait for as long as such a handler runs.
