# The fork of a slow copy lost commits

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** Entities came back at an earlier commit.
- **Cause:** A log that was pruned past a checkpoint looked like that of an idle partition.
- **Fix:** The fork refuses it if the partition also has a layer that is newer than its manifest, with [commits that no segment holds](fork_refuses_intact_ordered_copy.md).
- **Test:** `a_copy_whose_partition_manifest_precedes_the_retention_window_is_refused`; the case `known_fork_of_slow_copy_loses_commits`.
