# A damaged dormant block prevented the export of a retained commit

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** `pindb archive export --sequence` failed for a dormant entity's last commit, although its segments were intact.
- **Cause:** The search for a base skipped a checkpoint with damaged metadata, but not one with a damaged snapshot.
- **Fix:** For a named sequence it skips both, and replays the segments from an earlier restore point.
- **Test:** `a_damaged_snapshot_is_reported_with_its_entity_whose_retained_commits_stay_readable`.
