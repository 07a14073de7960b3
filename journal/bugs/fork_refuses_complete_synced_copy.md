# A fork refuses a complete copy from a sync tool that deletes nothing (open)

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A tool copied the bucket twice, more than two retention windows apart. `pindb cluster fork` and `cluster backup` then reported a missing segment.
- **Cause:** `reconcile_log` takes any gap in a log's segments for a fault of the copy, if an idle partition's replay start precedes it.
- **Fix:** Not attempted. The same check finds segments that a tool has missed, and without it such a fork could silently return earlier commits.
  A tool that mirrors deletions avoids the gap, and `--no-verify` skips the check.
- **Test:** `testing/cases/archive/fork_refuses_complete_synced_copy.py`, an expected failure.
