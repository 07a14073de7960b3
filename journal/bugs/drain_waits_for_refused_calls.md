# A busy partition's move took 5 s longer than its running calls

- **Found by:** the model that measured 0.5.0, as holds of 8.1 s on an owner that was stopped nine tenths of the time.
- **Symptom:** The owner's other partitions moved in 1.5 to 2.7 s, and the hot flight's in 6.7 s.
- **Cause:** A draining partition queued each new call in order to refuse it, and waited until it had no such call. On a busy event loop they overlap, so it waited for `host.partition_drain_timeout_ms`.
- **Fix:** Once a drain starts no client's request any more, it refuses them on arrival. [Slow hosts](../slow-nodes.md#a-stopped-owner-at-peak-load) has the other changes to that hand-over.
- **Test:** `handover::a_drain_does_not_wait_for_a_stream_of_calls_that_it_refuses` in the runtime.
