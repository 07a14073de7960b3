# A missing segment was reported like a bug

- **Found by:** a model that compared the promises and had not written pindb.
- **Symptom:** The change feed answered `internal` for a missing segment, and no program could tell that from a bug.
- **Cause:** The API had one code for both.
- **Fix:** A client gets the code `damaged_data`, with status 500. 0.4.0 had only added that as a `reason`, which stays, so the metrics and logs still counted damage as a bug. Between nodes
  the cause is a suffix of the message, so no message format changes.
- **Cost:** A program that requires both `internal` and the reason must accept the new code. An exception in JavaScript keeps the code `internal`.
- **Test:** `the_code_of_an_error_tells_damaged_data_from_a_bug`, and on a cluster
  `a_missing_segment_stops_the_change_feed_with_damaged_data_until_it_is_put_back`.
