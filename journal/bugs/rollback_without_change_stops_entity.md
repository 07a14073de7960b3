# Each rollback stopped an entity with a timer for 5 s

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** With large constant fields and an interval, valid bookings timed out after each declined one.
- **Cause:** Fields without a hash count as changed, and events waited 5 s for timers that never end.
- **Fix:** Without a running handler, events wait only for the timers that are due within 1 s. The hash excludes `globalThis`.
- **Costs:** The reset stops later timers, as a deploy does.
- **Test:** `later_call_waits_for_at_most_one_tick_of_an_interval` and `rollback_that_changes_no_field_keeps_the_waiting_calls`.
