# A paused owner answered a stale read

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** After a pause that stopped its monotonic clock, a superseded owner answered reads without a write that its
  successor had acknowledged.
- **Cause:** The lease rested on the owner's clock alone.
- **Fix:** `host.quorum_reads` is now on by default, so every output without a commit waits for a heartbeat round. It costs a
  round trip to the third nearest relay per read. Letting clients send their time was rejected as unsound: a client that is
  behind by the length of the pause, which can be under a second, or one that was paused with the owner, sends a time within
  the old lease. The check of the lease during a claim remains, since no answer rests on it.
- **Test:** `a_valid_lease_answers_no_read_by_default` in crates/runtime. The case is `known_paused_owner_serves_stale_read`.
