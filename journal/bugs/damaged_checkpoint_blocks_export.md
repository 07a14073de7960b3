# A damaged block of a checkpoint blocked the export of retained commits

- **Found by:** a model that fixed the same for dormant layers, by reading. Another model reproduced it on a cluster.
- **Symptom:** `pindb archive export --sequence N` failed for every commit from that checkpoint on, although their segments were intact. The runbook then discarded them.
- **Cause:** The pages are read after the checkpoint is chosen, so their damage did not lead to an earlier one.
- **Fix:** A restore by sequence that meets damage is replayed once more, from the oldest retained checkpoint. Trying each one in turn would replay the log as often as there are checkpoints that share the layer.
- **Test:** `the_last_commit_is_restored_from_segments_if_its_block_of_a_checkpoint_is_damaged`
