# A coordinator without links to other sites was never replaced

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** One relay lost its links to the other sites while it was the coordinator. Its whole site looked down elsewhere, and a host that restarted there
  took all five relays from its own site.
- **Cause:** A member stayed with its coordinator for as long as that answered, and adopted its view of the other sites.
- **Fix:** Members probe the sites that their coordinator cannot reach, and [one that has strictly more links takes over](../partial-partitions.md).
- **Cost:** While a site is unreachable, about four members of every other site each read one manifest and send one ping every 16 s, and more often in the first
  16 s.
- **Test:** `coordinator_without_links_to_other_sites_is_replaced_once` and `coordinator_that_is_cut_off_from_the_start_is_replaced` in the fleet simulation's
  partial_partitions.rs. The first catches `KeepCutOffCoordinator`.
