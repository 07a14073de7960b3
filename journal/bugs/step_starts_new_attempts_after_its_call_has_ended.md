# A step starts new attempts after its call has ended

- **Found by:** a model that tested durable methods and had not written them.
- **Symptom:** A method returned "failed" while a concurrent payment step waited for its next attempt. A later attempt charged the card, and no failure was logged.
- **Cause:** Only the start and the end of a step checked that its call was running.
- **Fix:** The step is rejected instead of retried once its call is answered, and a failure after that is logged. An attempt that is already running may finish, since its writes record what it has done.
- **Test:** `no_attempt_starts_after_the_call_has_ended`
