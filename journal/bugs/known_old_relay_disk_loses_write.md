# A relay with an old copy of its disk voted as intact

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** As the third relay loss, a copy from before a write silently dropped that write.
- **Cause:** A copy taken during a run has the boot id of that run.
- **Fix:** Partial. The relay records the creation time of `catalog-a`. If that differs at a start, the files are a copy, and
  the relay answers seals of earlier runs with `Copied` (protocol version 3), which counts as lost. A copy that was taken
  after the node's exit is [trusted](old_copies_of_all_relay_disks_lose_writes.md).
  A [volume snapshot](relay_snapshot_loses_write.md) keeps the creation time.
- **Test:** `copied_files_are_reported_unless_their_last_run_had_ended` in crates/relay and
  `a_copied_disk_counts_as_lost` in crates/protocol. The case is
  `known_old_relay_disk_loses_write`.
