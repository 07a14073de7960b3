# A node that was cut off listed healthy logs as blocked

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** It advised `pindb node remove` for running relays. Also, one damaged registration or log manifest made the
  whole list answer 503.
- **Cause:** Relays that did not answer the probe were reported as unreachable by the recovery, and any read error ended the
  listing.
- **Fix:** A node that reaches no other node answers 503 and says why. In a larger minority, the entry says that the node may
  be cut off. A damaged log manifest is an entry of its own, and the directory stands in for a damaged registration.
- **Test:** `a_node_that_is_cut_off_lists_no_recovery_of_a_healthy_host` in tests/blocked_recovery.rs, and
  `a_log_with_a_damaged_manifest_is_listed_instead_of_failing_the_list` in crates/replication.
