# A failover on a slow object store

A failover made ten requests one after another: read the log manifest, upload the tail, put a replica, close the log, read the partition manifest, read its
epoch record, put a replica, claim, read the epoch record again, and put it. It now makes three: upload the tail, close the log, claim.

| Slowest write to 40 entities, local cluster | 0.4.0 | Now, development profile |
|---|---|---|
| Crash, store at 40 ms | 0.68 s | 0.73 s |
| Silent death, store at 40 ms | 1.26 s | 1.09 s |
| Crash, store at 2 s | 14.4 s (23.9 s in an earlier run) | 6.4, 6.4, 8.4, 8.5, 8.5 and 10.4 s |
| Silent death, store at 2 s | 14.8 s | 8.7 s |

Each figure is one run on a loaded machine. In the simulation, a crash and a silent death both take 6.4 to 6.6 s at 2 s, 12.4 to 12.5 s
at 4 s, and 24.4 to 24.6 s at 8 s. With three buckets that are all slow, each conditional put takes two round trips: 10.6 s at 2 s, 20.7 s at 4 s and 43.6 s at 8 s.

**Four of the six local crashes missed three round trips.** In the three of them whose logs were read, the recovery did not use the early upload, and uploaded the tail after
its read. That is expected if the writer dies after it has recorded a segment and before its relays know that, since the early upload then starts at the wrong batch.
The runs kill at a fixed time near a segment's put, but this cause is not confirmed, and neither is that of the fifth round trip. A fix for it needs the writer to announce
the boundaries of its segments in flight.

## The changes

The gains are counts of requests in a row. Only the last two were timed alone, in the simulation.

| Change | Gain |
|---|---|
| No replicas | 2 |
| The epoch record is read beside the claim's put, and raised beside the start of serving | 2 |
| Cached and warmed-up manifests, plans and prepared tails do not expire. A cached range lasts four times its read's duration longer. | 2 |
| The tail is uploaded beside the read of the manifest, from the relay's own archived index | 1 |
| Later relays' turns begin after their reads, and a repeated warm-up keeps its manifest | 16.5 s to 12.4 s at 4 s |
| A claim for a route lookup takes no lock while the owner's log is being closed | Over 60 s to 24.4 s at 8 s |

The last two came from a trace of requests. All relays' turns had passed during their reads, so the second one announced a tail of its own, whose
warm-up discarded the standby's manifest. And a waiting caller's lookup sent a claim to a random host, which could be the standby, where it held the
partition's lock through several reads.

A manifest that never expires could be the very version to which another program has rolled back, and the claim's put would then succeed. The read of the record beside
the put detects that before the partition is served.

A review found that this was not enough, because the refused claim stays in the manifest, with the real owner's epoch and without its log. A claim from an earlier read
of the real version, or that owner's split, then raised the epoch past the record. Both now compare the stored manifest with the version that they know. Also, an operator's repair
between the put and the check made the refused claim succeed. manifest_repair.rs has all three. The simulation missed them, since it then rolled no manifest back.
Raising the record beside the start of serving also left a claim's rollback undetected for a while, which [reservations](claim-reservations.md) ended.

## Replicas

| Option | Result |
|---|---|
| Keep them, and store an unparseable *reservation* one round trip earlier (1af19214, reverted) | Five round trips, one more mechanism, and 31.5 s for a silent death at 4 s. |
| Put the replica beside the manifest | Rejected. A crash between the two lets a node repair to an earlier version. |
| One generic record instead of epoch, progress and version records | Not built. Data of 0.4.0 and its nodes need the three kinds anyway. |
| **Delete them, and repair by command** | Chosen. Damage now stops a partition until an operator acts. |

Beside 0.4.0, the first change of a manifest that has a replica stores one unreadable replica with the highest version, so that 0.4.0 refuses to repair from a stale one.

## PUTs at 208 writes/s

The figures are per 1,000 writes, in the first and the second virtual hour. They include the relay's put of each minute. 0.4.0 sent 2.96 without that put.

| Option | PUTs | Cost |
|---|---|---|
| No replicas | 2.12, 2.22 | |
| Also merge 8 segments instead of 6, without standbys | 2.02, 2.11 | |
| Also merge 10, without standbys | 1.97, 2.04 | |
| **Merge 10, and checkpoint at 32 segments instead of 24** | 1.91, 1.97 | A restore without a standby made 851 GETs of 823 MiB, instead of 795 of 715 MiB. |
| Also checkpoint after 2,700 s instead of 1,800 s | 1.84, 1.90 | 908 GETs, and a later erasure with a short retention |
| A segment every 12 s instead of 10 s | Not measured | The archive and the change feed would lag by more than the promised 10 s. |
| A progress record for every second segment | Not built | After a crash of all nodes, a rollback by one segment could go undetected. |
