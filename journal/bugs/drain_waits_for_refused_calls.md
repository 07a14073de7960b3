# A busy partition's move took 5 s longer than its running calls

- **Found by:** the model that measured 0.5.0, as holds of 8.1 s on an owner that was stopped nine tenths of the time.
- **Symptom:** The owner's other partitions moved in 1.5 to 2.7 s, and the hot flight's in 6.7 s.
- **Cause:** A draining partition queued each new call in order to refuse it, and waited until it had no such call. On a busy event loop they overlap, so it waited for `host.partition_drain_timeout_ms`. It also waited until each caller had taken its result, which took a busy connection up to 5 s.
- **Fix:** Once a drain starts no client's request any more, it refuses them on arrival. A request stops counting when its result is sent. [Slow hosts](../slow-nodes.md#a-stopped-owner-at-peak-load) has the other changes to that hand-over.
- **Test:** `handover::a_drain_does_not_wait_for_a_stream_of_calls_that_it_refuses` and `a_drain_does_not_wait_until_a_caller_takes_its_result` in the runtime.
- **Cost:** Two uncontended locks for each call.
