# Old copies of all relay disks lost writes silently

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** After all nodes started on file copies that preceded a write, the log closed without it.
- **Cause:** A copy's age was unknown, and an ensemble of only copies was taken for a moved cluster.
- **Fix:** The exemption is gone. A copy is trusted if it records that its last run had ended, since that run can have
  acknowledged nothing later. The node writes that record at a clean exit, and `pindb-exit` after a crash. File times were
  rejected as evidence: a restore from a backup gives an old copy new times. After a power loss there is no record, and a
  current copy equals, byte for byte, an old copy of a history with one more write, which the bucket need not show. No rule
  can serve the first and refuse the second, so safety wins: three such copies need `accept-loss`.
- **Test:** `copied_files_are_reported_unless_their_last_run_had_ended` in crates/relay, and `a_copied_disk_counts_as_lost`
  in crates/protocol.
