# A damaged segment blocked the export of earlier commits

- **Found by:** a model that tested the repair runbooks and had not written it.
- **Symptom:** `pindb archive export --sequence N` failed with the checksum error of a later commit's block, so the runbook discarded intact commits.
- **Cause:** A restore decoded all of the entity's blocks since the checkpoint before it replayed any. It also read the newest checkpoint's snapshot, and every segment's directory, to find its base.
- **Fix:** A replay uses the pieces before the first damaged block, and fails only if it needs more. A restore by sequence skips a newer checkpoint or segment that it cannot open.
- **Test:** `damage_to_a_later_segment_prevents_no_restore_of_an_earlier_commit`.
