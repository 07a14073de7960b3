# A fork refused a complete synced copy, and accepted an incomplete mirror

- **Found by:** a model that tested the operator's tools and had not written them. The second fault was found by reading.
- **Symptom:** A tool that deletes nothing copied the bucket twice, more than two retention windows apart. `pindb cluster fork` and `cluster backup` then reported a missing segment.
  A mirror with newer logs than partition manifests was accepted, and its fork lacked commits.
- **Cause:** Nothing showed whether a pruned segment had held commits of a partition, so `reconcile_log` guessed from the segments before a gap.
- **Reverted:** Counting a gap only after a segment that garbage collection must keep. A last run that copied the logs and all segments but one, and no partition manifest or layer, then passed
  reconciliation and verification. An expired segment says nothing about the missing segment after it.
- **Fix:** A log's manifest [records each partition's last pruned record](../pruned-records.md).
- **Limit:** Both faults remain for the batches that 0.4.0 has pruned.
- **Test:** `crates/archive/tests/archive/synced_copies.rs`.
