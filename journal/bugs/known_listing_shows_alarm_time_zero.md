# A listing showed the alarm time 0 during a durable call

- **Found by:** the model that wrote durable methods.
- **Symptom:** `alarm_time_ms` was 0 whatever the entity had set.
- **Cause:** The metadata has the resume marker, and the real time is in the database.
- **Fix:** Each commit of an entity with durable calls passes the real time through the output gate to its slot. A listing takes it from there, and after a failover reads the database. An inspection was rejected for this, because it interrupts long turns. The marker still shows if the database cannot be read within 2 s.
- **Fixed later:** [listing_shows_alarm_time_zero](listing_shows_alarm_time_zero.md).
- **Test:** `the_alarm_keeps_its_time_and_runs_during_a_call`; the case `known_listing_shows_alarm_time_zero`.
