# A failover on a slow object store downloaded the tail up to seven times

- **Found by:** a model that reran `failover_never_completes_with_slow_store`, which failed in 2 of 6 runs.
- **Symptom:** With a tail of 60 MB and 5 MiB/s, a small entity answered after 45 to 111 s in 10 runs. The store had sent 125 to 441 MB by then.
- **Cause:** The standby requested the tail's extents, and since they were slow, a duplicate of every range in them. Each request of the
  claims then took seconds, so the sweeps of the other hosts competed for the partitions. A claimant reads the partition while its put is in
  flight, and so up to five more hosts downloaded 60 MB each.
- **Fix:** A node has at most two duplicates of ranges of 256 KiB or more. A claim that has taken over 1 s reads only indexes until it succeeds.
  The case then passed in 12 of 12 runs, after 32 to 38 s.
- **Second cause:** The test failed at seed 0 once the simulation stored replicas. A host that did not get the partition had run two warm-ups for it, and
  warm-ups had no such limit. The limit now applies to them too, and a host remembers a slow read of a partition for 60 s, since a later claim finds the
  indexes in memory.
- **Third cause:** The test failed at seed 2 once other changes had shifted its timing. An early claim's slow read of the manifest was not recorded, and the
  index was in memory from another partition of the same segment. Each read that keeps a manifest for a claim now records its duration.
- **Tried:** A queue for the two duplicates still requested every range twice, as each waiter got its permit just before its own extent arrived.
- **Cost:** After a slow claim, a successor without a copy starts its data reads only when it serves the partition. This was not benchmarked.
- **Test:** `a_standby_downloads_a_large_tail_about_once_on_a_slow_link`, `hosts_that_compete_for_a_partition_on_a_slow_store_do_not_all_download_it`.
