# A missing segment was reported like a bug

- **Found by:** a model that compared the promises and had not written pindb.
- **Symptom:** The change feed answered `internal` for a missing segment, and no program could tell that from a bug.
- **Cause:** The API had one code for both.
- **Fix:** Such an error also has `"reason": "damaged_data"`, as has that of a damaged entity. The code stays, because 0.3.0 documents it for the feed. Between nodes the reason is a
  suffix of the message, so no message format changes.
- **Test:** `an_internal_error_tells_damaged_data_from_a_bug`, and on a cluster
  `a_missing_segment_stops_the_change_feed_with_damaged_data_until_it_is_put_back`. The case `missing_segment_is_reported_as_bug` requires another code, and stays an expected failure.
- **Not done:** A code of its own. 0.4.0 documents `internal` with this reason, so a program that follows it would break, and would learn nothing new.
