# Uneven sites gave hosts three or four relays

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** With 5, 1 and 1 nodes in three sites, no host had five relays, and one relay's crash stopped the writes of two hosts while the object store was
  down.
- **Cause:** The limit of two relays applied to every site, even if that left vacancies.
- **Fix:** Only the host's own site has [a limit](../partial-partitions.md), and only if the other sites have three relays. Any other site gets a third relay
  once all have two or no further candidate.
- **Cost:** If the other sites have only two relays together, the loss of the large site now needs an operator, as with two sites. Two relays could serve
  nothing before either.
- **Test:** `hosts_of_uneven_sites_have_five_relays` in the fleet simulation's partial_partitions.rs, which catches `CapEverySite`.
