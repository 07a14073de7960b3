# Snapshots and replicas for reads with bounded staleness

A search took a quorum round and a turn of the entity's writer, in the owner's site. [L1 to L4](../docs/stale-reads.md#rules) let it take neither.
Only the chosen options were built. The others were rejected by argument, so their numbers are estimates.

## A snapshot on the owner

| Option | Why not |
|---|---|
| The export's `Snapshot` | It needs the writer's session, and while it exists commits are neither small nor grouped. |
| The owner as a replica of itself, with one mechanism for both | A missing page needs a job of the writer, so the first read, and every scan that exceeds the budget, would run on the writer's core. |
| An undo record for each commit | A reader of 100 ms would pin and search 300 records at peak, and a long one without bound. |
| **A copy-on-write version, taken on demand** | Chosen. Publishing copies a page once into each live version, in the page cache's budget. |

A version is taken from any thread: the slot keeps its latest record's metadata, and the database compares that with its rolling checksum. The first plan was a job
in the entity's queue, which would have made a read wait for a long turn. A version that cannot get a page without I/O is invalidated, so no commit waits for a reader.
An unused feature costs each record three uncontended locks and no allocation.

## Readers

A reader is an ordinary slot in a partition without a log. So limits, admission, quarantine, deploys and the refusal of effects are the existing code. Each reader belongs to one snapshot.
Switching a reader to the next snapshot would save constructing an instance about ten times a second, but a call that awaits, or a cached field, would then mix two states.

## Missing pages

A page fault over the network costs a round trip for each level of each b-tree, and blocks a thread. The owner would also have to keep the old version for as long as a replica may ask.
Instead the read fails, the owner runs it on a new reader that records its pages, and the replica pulls those. A cold read then costs one round trip, and pages arrive by one path only.
The price is that code can start twice, and that a read of the newest rows of a growing table above 1 MiB misses whenever a page is added.

## Pulls

The owner keeps no state for a replica: a pull names its commit and a bitmap of its pages. The owner keeps a followed entity's log deltas for 5 s and merges them. After a failover or a
truncation it resends the held pages. An unchanged entity needs no database. Its pull still costs about 40 bytes and a few locks in each interval, which a subscription would save.

## Measurements

All are of the development build (`opt-level = 1`), on 32 cores with a load average of 85 to 225 from other work. CPU times are therefore high, and no tail latency is meaningful.
The read is the example's `getAvailability` over HTTP/1.1, in a closed loop, with sites 10 ms apart. Each row is one run of 4 s.

| Reads | Per second | CPU per read | p50, p99 of a request |
|---|---|---|---|
| Replica, single requests on one connection | 15,100 | 44 µs | 0.06, 0.26 ms |
| Replica, batches of 32 on one connection | 82,500 | 11 µs | 0.36, 0.80 ms |
| Replica, batches on 16 connections | 153,000 | 29 µs | 2.7, 12 ms |
| Owner's snapshot, the same | 154,000 | 28 µs | 2.7, 12 ms |
| Linearizable, batches on 64 connections | 82,300 | 27 µs | 24, 39 ms |
| Replicas of 2,000 entities, batches on 4 connections | 51,200 | 49 µs | 1.9, 10 ms |

The profile with 16 connections is flat: no function of this feature has over 1%.

With 40 sites and 3,000 holds/s on one flight, readers in the 39 others were switched on and off three times. Each site's pulls and replies had about 500 B/s.

| Merging | The owner's cores without readers | With readers | The holds' p99 without; with |
|---|---|---|---|
| For each pull | 0.43, 0.47, 0.45 | 0.56, 0.56, 0.55 | 114, 99, 144; 128, 165, 448 ms |
| Once for each snapshot, base and set of pages | 0.40, 0.45, 0.39 | 0.45, 0.53, 0.45 | 101, 80, 63; 68, 146, 60 ms |

The guess was 200 µs for a pull, and it took about 700 µs before the merges were shared. A difference of 2 ms in the p99 cannot be seen under this load.

## Checks

`crates/runtime/tests/stale_reads` runs three real runtimes in virtual time, with superseded owners, stalled logs, slow and lost pulls, deletions, restores and deploys. It compares each read with a replay of the
confirmed records. 200 seeds with 126,000 reads found no violation, and the first seed catches each of eight mutations. `pindb chaos` checks L1 to L3 on real processes.

`pindb-simulation --stale-reads` adds real logs, recoveries, moves and upgrades. It starts the production `CallRouter` on each host, because a copy of its three steps would have left the forwarding unchecked.
Writes bypass that router, since the simulated network duplicates requests and a connection does not. Replicas age by tokio's clock, so only the log's part of an age drifts.

| Seeds | Reads on replicas, snapshots and writers | Result |
|---|---|---|
| 100 to 599, closed-loop writers | 374,000, 626,000, 22,000 | One false alarm, from [a gap in the checker](changed-tests.md#the-simulations-record-of-durable-commits) |
| 1000 to 1699 | 563,000, 864,000, 32,000 | No violation. Seed 1352 exceeded 60 s of real time on the overloaded machine, and its replay passed in 6 s. |
| 2000 to 2599, with the corrected checker | 453,000, 744,000, 27,000 | No violation |

Wrong guess: that any workload would show a superseded owner. With closed-loop writers, 40 seeds missed `L3IgnoreQuorumAge`, because the writers were waiting at the old owner. With open-loop ones, 2 of 60 seeds
catch it, so the tests use a named scenario for it. Seed 0 or 1 catches each of the other seven mutations.

In `pindb chaos`, `RepeatMessages` alone was caught in 2 of 3 runs of `cluster-crash`, since it needs a crash between the receiver's commit and the sender's. Its test therefore adds `IgnoreDeliveryReports`,
which repeats half of the deliveries. That alone passed its one run, and with it 6 of 6 runs caught both `RepeatMessages` and `L2IgnoreMinSequence`.
