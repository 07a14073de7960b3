# Damage to the last synced frame counted as a torn write

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** As the third relay loss, one inverted byte silently dropped an acknowledged write.
- **Cause:** Only a later frame proved that a frame had been synced.
- **Fix:** The record of the synced end, as in [the overwritten file](overwritten_relay_file_counts_as_empty.md). Doubt
  remains for damage to frames written within a tick before a power loss; removing it would take a second fdatasync per
  commit.
- **Test:** `damage_up_to_the_last_synced_frame_is_corruption` in crates/relay. The case is
  `known_damaged_last_frame_loses_write`.
