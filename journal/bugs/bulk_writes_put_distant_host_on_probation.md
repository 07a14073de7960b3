# Other hosts' large commits put a healthy, distant host on probation

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** Two hosts that wrote commits of 20 MB reported the disk of a relay 300 ms away, which then handed its partitions over.
- **Cause:** An append's latency counted from the batch's creation, so it included the wait for room in the relay's window.
- **Fix:** From when a relay is `log.max_in_flight_kib` behind until it has caught up, its appends are not sampled, as for a new member. Waiting for a full window, which is twice that, still left one report in one run.
- **Test:** `append_rounds::a_distant_relay_with_a_full_window_does_not_seem_to_have_a_slow_disk` in the protocol.
- **Cost:** A host does not notice a slow disk while that relay is 8 MiB behind it. The writer's lag timeout still applies.
