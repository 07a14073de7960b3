# A fork refused an intact copy

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** `pindb cluster fork` reported a missing segment of a copy that was made in the documented order.
- **Cause:** A layer newer than its manifest, together with a log pruned past `replay_start`, counted as a loss. Both also occur when an idle partition gets a checkpoint during the copy.
- **Fix:** In that situation the fork reads the newer layers. It refuses only if an entity has a later commit there, and no copied segment holds the successor of its last reachable commit. Orphaned layers are deleted only after this check has passed, so a rerun finds the same evidence.
- **Test:** `an_ordered_copy_is_intact_if_an_idle_partition_gets_a_checkpoint_during_it`; the case `fork_refuses_intact_ordered_copy`.
