# An overwritten relay file counted as empty

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** With two relays wiped and the current data file of a third overwritten, an entity answered with 0 of 40
  acknowledged writes.
- **Cause:** A file without a valid frame looked like a spare one: nothing outside it recorded how far it was synced.
- **Fix:** After each fdatasync and before the acknowledgement, the flusher writes the salt and end offset to a spare sector
  of `catalog-a`, and [syncs it](known_damaged_last_frame_loses_write.md). A replay that ends earlier makes the relay lost.
  A separate file was rejected because it needs free space at an upgrade. Counting every
  invalid tail as lost would block recoveries after a plain power loss.
- **Test:** `damage_up_to_the_last_synced_frame_is_corruption` in crates/relay. The case is
  `overwritten_relay_file_counts_as_empty`.
