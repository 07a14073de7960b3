# A host replaced no relay while a large site was unreachable

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** A host lost its links to one nearby site of 15 or more relays. It recorded no further ensemble, and lost its quorum when two other relays
  restarted.
- **Cause:** Each proposal had a relay of that site, and an ensemble is recorded only once all new members have answered. A failed candidate was excluded for 10
  s, so the first exclusion expired before the last candidate had failed.
- **Fix:** A site in which two candidates in a row fail is [skipped with a backoff](../partial-partitions.md), and comes last while the ensemble lacks a member.
  A failed attempt keeps the member that it was to displace.
- **Cost:** After the links return, the nearer site is chosen again up to 32 s later.
- **Test:** `host_replaces_its_relays_while_large_sites_are_unreachable` in the fleet simulation's partial_partitions.rs, which catches `RetryFailingSite`.
