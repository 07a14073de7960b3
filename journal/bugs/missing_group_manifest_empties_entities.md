# A missing group manifest emptied entities

- **Found by:** a model that tested the archive and had not written it.
- **Symptom:** After a restart with another `cluster.initial_hosts`, entities were served empty.
- **Cause:** The group was created again with other root partitions.
- **Fix:** A node creates no manifest for a group that has partitions. It costs one listing when a group is new.
- **Test:** `commands_report_each_kind_of_damaged_object`; the case `missing_group_manifest_empties_entities`.
