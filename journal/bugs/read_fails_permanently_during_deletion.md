# A read-only call failed permanently if its entity was deleted or replaced

- **Found by:** a model that read the code and had not written it.
- **Symptom:** A `read` that was awaiting got `call_interrupted`, which no client retries.
- **Cause:** The reset of the instance gave all calls the error of a call with partial work.
- **Fix:** A read-only call gets `unavailable`, and its retry reads the new state.
- **Test:** `a_read_only_call_can_be_retried_after_its_entity_was_deleted`.
