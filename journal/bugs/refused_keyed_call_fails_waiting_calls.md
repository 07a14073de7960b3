# A refusal reset an instance whose fields had not changed

- **Found by:** the model that fixed `refused_keyed_call_resets_waiting_calls`.
- **Symptom:** Waiting calls failed when the log refused a later turn of a keyed call. In a `DurableObject`, they got the error of any refused commit.
- **Cause:** Nothing showed whether the refused call had left state in the instance.
- **Fix:** The hash of [rolled_back_field_stays_visible](rolled_back_field_stays_visible.md) shows it. A keyed call needs no reset if its turns have changed no field, have run no other handler and have left no function alive. A `DurableObject` is reset only after a change, and its waiting calls then get `unavailable`.
- **Still open:** A turn that finds its instance idle has no earlier hash, so it counts as a change.
- **Test:** `refusal_of_a_later_turn_of_a_keyed_call_keeps_the_waiting_calls`, `refused_commit_resets_a_durable_object_only_if_its_fields_have_changed`.
