# Each refused attempt of a keyed call incremented a field

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** One keyed `put("count", ++this.count)` stored 4 after three refusals.
- **Cause:** A waiting call kept the instance alive, and the retries ran on its fields.
- **Fix:** That of [rolled_back_field_stays_visible](rolled_back_field_stays_visible.md): the refusal resets the instance.
- **Test:** `waiting_call_does_not_keep_the_fields_of_a_call_that_the_log_refuses`.
