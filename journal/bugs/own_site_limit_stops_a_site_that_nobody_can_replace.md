# A site stopped serving although no other could take over

- **Found by:** a model that tested partial partitions and had not written the code. The bug was never released.
- **Symptom:** With sites of 4, 2 and 1 nodes, the loss of the two small ones stopped the four survivors. So did a site's restart while remote nodes were down that were drained, or were only hosts.
- **Cause:** The limit of two relays in the own site applied once other sites had three, but a host there needs three besides itself. An absent node counted as a relay, since its registration had no roles.
- **Fix:** The limit needs four relays. A registration has `is_relay`, and an absent node counts only with that and without a drain.
- **Test:** `site_serves_alone_if_the_other_sites_have_too_few_nodes_to_take_over` and `restarted_site_serves_although_remote_nodes_that_are_no_relays_are_down` in the fleet simulation.
