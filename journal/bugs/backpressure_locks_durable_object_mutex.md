# Backpressure cancelled a `DurableObject`'s lock holder

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** That of [backpressure_leaves_mutex_locked](backpressure_leaves_mutex_locked.md), in a `DurableObject`.
- **Cause:** The object was no longer reset if the refused turn had changed no field.
- **Fix:** The same; the rule does not depend on the base class.
- **Test:** `refusal_of_the_log_resets_an_instance_whose_lock_holder_it_cancels`.
