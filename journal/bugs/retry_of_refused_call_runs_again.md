# A retry read the fields of its refused attempt

- **Found by:** a model that tested the runtime and had not written it.
- **Symptom:** A deferred foreign key refused a keyed increment beside a long poll. The retry stored 2.
- **Cause:** The key was not stored, and the retry ran on the same instance.
- **Fix:** That of [rolled_back_field_stays_visible](rolled_back_field_stays_visible.md): the retry runs on a new instance.
- **Test:** `retry_after_a_constraint_violation_does_not_read_the_fields_of_its_first_attempt`.
