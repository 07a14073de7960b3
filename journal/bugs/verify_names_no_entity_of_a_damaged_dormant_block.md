# The verification named no entity of a damaged dormant block

- **Found by:** a model that tested the repair runbooks and had not written it.
- **Symptom:** `pindb archive verify` named the layer only, and no earlier commit of its entities could be exported.
- **Cause:** The scan reported a skipped block, and the search for a restore point read snapshots to learn their sequences.
- **Fix:** Both use the layer's table of names when a snapshot is damaged. A block that no entity needs any more counts as damaged history, so backups work again after the repair. If a repaired entity becomes dormant again, its next restore fails and makes a merge drop the block.
- **Test:** `a_damaged_snapshot_is_reported_with_its_entity_whose_retained_commits_stay_readable`, `a_damaged_snapshot_is_damaged_history_once_its_entity_is_deleted`.
