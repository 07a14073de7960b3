# A listing showed the alarm time 0 for a durable call from 0.3.0

- **Found by:** the model that fixed [listing_shows_alarm_time_zero](listing_shows_alarm_time_zero.md).
- **Symptom:** If the database could not be read within 2 s, `alarm_time_ms` was 0.
- **Cause:** Only the database has the alarm of such a commit, and the placeholder reached the response.
- **Fix:** The node that answers refuses a page with such an entity, and names it. That also covers hosts of 0.5.0. Lists of durable calls and messages, and a deploy's check, need no alarm and are not refused.
- **Cost:** If that database is damaged, its page fails until the entity is repaired or deleted. The earlier fix avoided that, but a client cannot tell 0 from a time.
- **Test:** `an_alarm_time_that_could_not_be_read_fails_the_page`.
