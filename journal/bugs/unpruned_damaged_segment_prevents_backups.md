# A damaged segment that was not yet pruned prevented every backup

- **Found by:** a model that tested backups and had not written them.
- **Symptom:** After damage to the directory of a checkpointed segment of a closed log, `cluster backup --accept-damaged-history` failed for ever,
  although every latest commit was intact.
- **Cause:** Pruning learned a segment's partitions only from its directory, so it stopped at the damaged one. A backup prunes its copy, and took that
  failure for damage to current data.
- **Fix:** Such a segment is pruned if it overlaps no replay range of any partition. That needs every partition manifest, so a missing, damaged or
  rolled-back one prevents it. Verification then reports the segment as damaged history.
- **Cost:** While a log's manifest lists a damaged segment, each attempt to prune it reads every partition manifest and epoch record.
- **Test:** `a_damaged_segment_is_pruned_only_if_no_partition_replays_it`.
