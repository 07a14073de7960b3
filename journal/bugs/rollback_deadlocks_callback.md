# Stale fields deadlocked a call cycle

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** The entity answered nothing for 20 s, and a booking got 503.
- **Cause:** The callback waited for a new instance, and the old one waited for the callback.
- **Fix:** As after a deploy, the old instance accepts a call that it may be waiting for, but only after 1 s.
- **Costs:** That call reads the old fields, and may be unrelated to the cycle.
- **Later:** [Undone](unhashed_field_change_stays_visible.md), because that read is a wrong answer. The rollback now restores these fields.
- **Test:** `instance_with_restored_fields_accepts_the_callback_of_its_entity_call`.
