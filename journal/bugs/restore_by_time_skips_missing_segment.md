# A restore by time skipped a missing segment

- **Found by:** a model that tested restores and had not written it.
- **Symptom:** It installed the commit before the missing segment.
- **Cause:** The search did not check that the first commit after the target follows the selected one.
- **Fix:** A gap between the two is damage.
- **Test:** `pruned_segments_that_are_damaged_are_named_and_fail_a_restore_by_time`; the case `restore_by_time_skips_missing_segment`.
