# A restore by time gave up after 32 segments

- **Found by:** a model that tested restores and had not written it.
- **Symptom:** After the clocks were ahead for longer, it selected too early a commit.
- **Cause:** Nothing beyond the lookahead could show that the times were wrong.
- **Fix:** The search first reads the indexes of all later segments for commits at which the time fell. That costs about one GET for each. Decoding all their blocks was rejected, since a busy entity has gigabytes of them.
- **Test:** `a_restore_by_time_passes_over_any_number_of_segments_with_wrong_times`; the case `known_restore_by_time_stops_after_32_segments`.
