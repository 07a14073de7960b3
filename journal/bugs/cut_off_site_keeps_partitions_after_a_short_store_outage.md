# A site that was cut off kept its partitions after a short outage of the object store

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** A site lost its links to four others while the object store failed for 5 s. Its hosts took five relays from their own site and kept their
  partitions, which no other site could call. The site's later loss needed an operator.
- **Cause:** The limit of two relays in a site lifted when fewer than two other sites were reachable. After the outage, the host's put of a new ensemble came
  before the relays' close of its log.
- **Fix:** The limit for the host's own site depends on the relays that exist, reachable or not. A host that it leaves without a quorum closes its own log, in
  case the other sites cannot.
- **Cost:** The last of three or more sites no longer serves, until another returns or their nodes are removed. That includes a restart of all nodes in which
  only one site starts.
- **Test:** `cut_off_site_loses_its_partitions_despite_an_outage_of_the_object_store` and `cut_off_host_closes_a_log_that_the_other_sites_cannot` in the fleet
  simulation's partial_partitions.rs, which catch `LiftOwnSiteLimit` and `KeepLogOfCutOffSite`.
