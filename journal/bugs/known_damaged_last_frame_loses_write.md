# Damage to the last synced frame counted as a torn write

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** As the third relay loss, one inverted byte silently dropped an acknowledged write.
- **Cause:** Only a later frame proved that a frame had been synced.
- **Fix:** The record of the synced end, as in [the overwritten file](overwritten_relay_file_counts_as_empty.md). It was first
  synced each tick, which left the last 250 ms before a power loss unprotected. It is now synced before the acknowledgement, in two
  alternating sectors, so that a torn record leaves that of the last acknowledged frame.
- **Cost:** A second fdatasync for each frame. At a load average of about 170, the median call took 4.5 to 5.0 ms instead of 2.1 to 4.2 ms
  (three alternating runs of debug builds). The system calls alone took 0.7 to 4.5 ms instead of 0.2 to 1.5 ms (six runs).
- **Rejected, by argument:** A record that shares the frame's sync, or runs in parallel with it, can persist while the frame is torn. An ordinary
  power loss would then make all five relays lost. Acknowledging a frame after the next one's sync also waits for two syncs, and puts the
  proof into the page that it protects. Writing each frame twice needs one sync, but doubles the bytes and changes the data files' format.
- **Test:** `damage_to_the_last_acknowledged_frame_is_corruption_after_a_power_loss_at_any_step`, which also checks that the power loss alone
  leaves the relay intact, and `damage_up_to_the_last_synced_frame_is_corruption` in crates/relay. The case is
  `known_damaged_last_frame_loses_write`.
