# A refusal kept a change from before an await

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** After three refused increments and one success, a `DurableObject` stored 4.
- **Cause:** Only a change in the refused turn caused the reset.
- **Fix:** Any turn of the refused turn's handlers counts.
- **Test:** `refusal_resets_a_durable_object_whose_call_has_changed_a_field_in_an_earlier_turn`.
