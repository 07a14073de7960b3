# A retried step could not contain steps

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** The second attempt failed because the name of its nested step was in use.
- **Cause:** A run kept each name, also after a failed attempt or the rollback of a savepoint.
- **Fix:** The async context has the current attempt. A later attempt receives the result of an earlier attempt's nested step, also if that is still running. The rollback of a savepoint releases the names that began in it.
- **Test:** `a_step_can_begin_again_after_a_failed_attempt_or_a_rollback`; the case `retried_step_cannot_contain_steps`.
