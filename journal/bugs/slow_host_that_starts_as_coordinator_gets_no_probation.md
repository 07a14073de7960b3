# A host that was slow when it became its site's coordinator kept its partitions

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** Its writes took 326 ms against its neighbours' 26 ms, and it never got a probation.
- **Cause:** A host subtracts the distance to each relay's site, which the coordinator measures, so the coordinator's own delay cancelled out.
- **Fix:** A coordinator to which every other site seems `cluster.slow_latency_ms` away pings three hosts of its site. The lowest of three rounds counts as its latency.
- **Test:** `slow_nodes::host_that_was_slow_when_it_became_the_coordinator_hands_its_partitions_over` in the fleet simulation.
- **Cost:** Up to four pings a second in a site that really is that distant. A slow coordinator keeps its role.
