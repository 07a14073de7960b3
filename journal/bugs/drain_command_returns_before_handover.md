# `node drain` returned before the handover

- **Found by:** a model that tested moves, drains and deploys and had not written them.
- **Symptom:** Sent to the drained node, the command succeeded while a call still ran there.
- **Cause:** The node counted its routes, which it removes before it hands a partition over.
- **Fix:** A draining node counts the partitions that it holds.
- **Test:** `a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner` in tests/handover.rs.
