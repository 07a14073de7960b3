# A message that threw on a busy instance was stopped

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** A method that threw before any write was `stopped` after one attempt, and later messages passed it, if another call was waiting.
- **Cause:** The shared instance lived on, so its memory could hold work of the message.
- **Fix:** The failure of an `Entity` message of which nothing has committed is a rollback, which ends the instance.
- **Cost:** Each retry restarts the shared instance's calls that have had no effect. Beside any other work the message still stops.
- **Test:** `a_message_that_throws_on_a_busy_instance_is_retried_without_its_fields`
