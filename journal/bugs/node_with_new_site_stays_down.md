# A coordinator that restarted in another site stayed down

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** The other nodes listed it as down and never chose it as a relay.
- **Cause:** Coordinators credited its replies to the site under which they first knew it, and that site's manifest still named it.
- **Fix:** A peer's site follows its published record. Members of the former site elect another coordinator, and the older manifest cannot replace the newer address.
- **Test:** `every_node_is_active_after_a_coordinator_restarts_in_another_site`; the case `node_with_new_site_stays_down`.
