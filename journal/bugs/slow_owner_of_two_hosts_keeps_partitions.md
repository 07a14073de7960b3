# The slow one of two hosts kept its partitions

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** With 300 ms of delay on one of two hosts, nothing was reported or moved.
- **Cause:** A host compared itself only with two or more other hosts.
- **Fix:** One suffices. Its latency already comes from at least three relays.
- **Test:** `slow_nodes::delayed_host_hands_its_partitions_over_to_the_only_other_host` in the fleet simulation.
