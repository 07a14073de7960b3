# A fork refuses a complete copy from a sync tool that deletes nothing (open)

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A tool copied the bucket twice, more than two retention windows apart. `pindb cluster fork` and `cluster backup` then reported a missing segment.
- **Cause:** `reconcile_log` takes any gap in a log's segments for a fault of the copy, if an idle partition's replay start precedes it.
- **Fix:** None. A tool that mirrors deletions avoids the gap, and `--no-verify` skips the check.
- **Reverted:** Counting a gap only after a segment that garbage collection must keep. A last run that copied the logs and all segments but one, and no partition manifest or layer, then passed
  reconciliation and verification. One entity lacked its latest commit, while another had a later one. An expired segment says nothing about the missing segment after it.
- **Not fixed:** A mirror has no expired segment before such a gap, so this check cannot see it there. Only newer layers and verification can.
- **Test:** `testing/cases/archive/fork_refuses_complete_synced_copy.py`, an expected failure. A fix must pass `a_synced_copy_that_lacks_a_needed_segment_directly_after_expired_ones_is_refused`.
