# A recovery waits if two relays are gone and a third has restarted

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** The entities of the dead owner answer 503 until the two relays answer or are removed.
- **Cause:** R7 counts only relays that have not restarted towards the quorum of three.
- **Fix:** None; this stays open. A restarted relay cannot tell its current disk from a volume snapshot. If it counted, one
  rolled-back disk and two relays that are merely unreachable would lose an acknowledged write, although only one disk was
  lost and P1 tolerates two. The recovery cannot tell unreachable from destroyed; `pindb node remove` supplies that fact, and
  the recovery then ends.
- **Test:** `writes_survive_a_power_loss_of_every_member` in crates/replication covers the wait. The case is
  `known_recovery_blocks_after_relay_restart`.
- **Later:** The wait is [a limit by design](../restarted-relays.md), and also needs `accept-loss`.
