# A listing showed the alarm time 0 for an unreadable database

- **Found by:** the model that fixed `known_listing_shows_alarm_time_zero`.
- **Symptom:** After a failover, a damaged entity with a durable call was listed with `alarm_time_ms` 0.
- **Cause:** The metadata had the resume marker, and only the database had the entity's own alarm.
- **Fix:** From protocol version 3, the marker is a tag in the alarm's high 11 bits, and the low 53 have the entity's own alarm. A listing reads the database only for a commit of an
  earlier version, which has the time nowhere else. Failing the listing instead would let one damaged block fail requests for other entities.
- **Test:** `a_listing_has_the_alarm_of_an_entity_whose_database_is_unreadable`; the case passed on a cluster.
