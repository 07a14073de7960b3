# A new cluster recreated a missing root manifest

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** An entity with an acknowledged write was served empty.
- **Cause:** Until a group was marked as initialized, a claim created any missing root.
- **Fix:** No manifest is created for a partition that has the [epoch record](missing_child_manifest_rolls_back.md), which is written before the partition serves.
- **Test:** `a_manifest_from_before_a_checkpoint_failover_or_split_is_reported`; the case `missing_manifest_of_new_cluster_is_recreated`.
