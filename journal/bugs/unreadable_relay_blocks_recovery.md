# One unreadable relay blocked a recovery

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** Entities answered 503 indefinitely, although all nodes ran and four relays held the log.
- **Cause:** A failed or slow read made the member count as unreachable at once. That ended the attempt, and the next one
  repeated the same read.
- **Fix:** After a failed read, the member is sealed again before the recovery may report that it is blocked, for up to 30
  failed reads.
- **Test:** `a_recovery_that_needs_every_member_passes_over_an_unreadable_one` in crates/replication. The case is
  `unreadable_relay_blocks_recovery`.
