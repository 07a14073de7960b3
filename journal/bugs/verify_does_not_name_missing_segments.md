# `verify` did not name every damaged segment

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** It named one of two truncated segments, and no deleted one.
- **Cause:** The check of a partition's history ended at its first error, and did not look at gaps in the listing.
- **Fix:** It continues after damage, and names the log and batches of each gap.
- **Test:** `pruned_segments_that_are_damaged_are_named_and_fail_a_restore_by_time`; the case `verify_does_not_name_missing_segments`.
