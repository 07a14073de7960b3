# A read-only call's refused write reset the instance

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** Inside `blockConcurrencyWhile` it gave `application_error`, and failed waiting calls.
- **Cause:** Any exception of the callback ended the instance, and a reset ignored the refusal.
- **Fix:** After a refusal the exception fails only the read-only call. A reset by application code also reports `forbidden` to it.
- **Test:** `every_effect_fails_the_call_and_commits_nothing`; the case `read_only_write_in_block_is_not_forbidden`.
