# One partition that could not return stopped its site's rebalancing

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** New hosts got one or two of the site's 24 partitions, for as long as an entity in another site had long calls.
- **Cause:** The coordinator planned nothing for the site's group while any of its partitions was away.
- **Fix:** It waits only for twice `cluster.rebalance_delay_ms` after the last change of those partitions or of the site's hosts.
- **Test:** `placement::partition_that_cannot_return_does_not_stop_the_rebalancing_of_its_site` in the fleet simulation.
