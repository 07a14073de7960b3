# A distant coordinator never got standbys

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** A host that was its site's coordinator, 280 ms from the other sites, chose no standby for the partitions that it claimed after a restart.
- **Cause:** A node counted as congested while its polls took over 250 ms, and a coordinator polls other sites. That also stopped its warm-ups, its expedited
  claims and the registration of its partitions.
- **Fix:** Each poll counts without the measured distance to its site, of at most 350 ms.
- **Test:** `distant_coordinator_gets_standbys_after_its_restart` in the fleet simulation's partial_partitions.rs, which catches `CountDistanceAsCongestion`.
