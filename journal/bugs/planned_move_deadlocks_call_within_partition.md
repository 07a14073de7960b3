# A move deadlocked with a call within its partition

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** The move stalled for 5 s, and the caller failed after a partial commit.
- **Cause:** The local route was removed before the drain, so the nested call waited for the move.
- **Fix:** The route is removed after the drain.
- **Test:** `a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner` in tests/handover.rs.
