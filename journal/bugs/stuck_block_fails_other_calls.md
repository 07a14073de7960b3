# One call's stuck block fails the other instances per call

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A `blockConcurrencyWhile` callback awaited an earlier timer. Every waiting call ended with that error, and keyed ones stored it.
- **Cause:** Only the runtime detected the deadlock, and it could only reset the whole entity.
- **Fix:** The turn fails the block's own handler, and the end of a handler removes only its own blocks.
- **Test:** `block_that_cannot_finish_fails_only_its_own_call`, `block_of_another_call_starts_after_the_rollback_of_a_running_block`.
