# A cursor of the first pass skipped changes

- **Found by:** a model that tested the change feed and had not written it.
- **Symptom:** A consumer that resumed after the window had moved got a gap instead of `cursor_expired`.
- **Cause:** An unvisited partition had no position, and started at the oldest one of the later request.
- **Fix:** The first page stores every partition's oldest position, and so reads every manifest of its shard. A start time in the cursor was rejected: it changes the format and cannot tell exactly what has expired.
- **Test:** `a_first_cursor_expires_with_the_changes_of_an_unvisited_partition`; the case `change_feed_first_cursor_skips_changes`.
