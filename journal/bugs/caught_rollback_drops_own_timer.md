# A caught rollback dropped its call's own timer

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A call caught a rollback whose callback had incremented a counter, started a timer, and answered 200. The timer never ran.
- **Cause:** Since 2cc78966 such a rollback ended the instance with its handler's answer.
- **Fix:** [The mechanism is removed](../change-stamps.md#removal).
- **Test:** `timer_outlives_a_caught_rollback_whose_callback_has_changed_a_field`
- **Cost:** A busy instance keeps the flag of a rolled-back transaction again.
