# Queries across entities

## Problem

A revenue sum over 20,000 flights took 14 s: a listing, and then one request, activation and quorum round for each flight. That also pulled every database through the page cache.

## Design

The node that gets a query divides the hash space into ranges, and runs 32 at a time. For each it asks the owner for the first 16,384 names in hash order, and then for the rows of up to 1,024 of them.
Owners keep no state, and a range advances only with the one reply that the node accepts. So "exactly once" needs no protocol: a failover, a move or a split only changes who answers the next request.
The remaining ranges are the cursor, with which another node continues.

| Decision | Alternatives, which were reasoned about and not built |
|---|---|
| Hash order | In name order, neighbours are in different archived blocks, so a million dormant entities would need a million GETs. |
| Names first | A scan of the dormant blocks alone reads every class, however small the one that is asked for. Listing again for each reply of rows would cost more than those rows. |
| The names stay on the query's node | A cursor on the owner needs an expiry, and a way to rebuild it. |
| A private copy in a second, 32 MiB storage | A job in the entity's queue holds up its calls for as long as the statement runs, and activates it. Holding its lock from a thread with a low priority blocks an event loop. |
| Pending migrations run on the copy | Committing them turns a report into a million writes. Skipping them gives "no such column", or the values from before a data migration. |
| One streamed response | Pages with cursors would suit the clients' own transports, but the table `results` must stay on one node. The clients use reqwest, `fetch` and httpx for it. |

A cached entity lends its pages through a snapshot, whose reads neither mark a page as used nor bring a spilled one back. Its rows wait at the output gate if the snapshot has an unconfirmed commit.
Archived pages that are fetched on demand may come from a later commit, so such an entity is read again if its archived sequence has changed.

The seeded test in `crates/runtime/tests/runtime/queries.rs` scans through writes, lost replies, failovers that undo commits, splits, demotions and changes of the query's node. It catches the mutations
`R1ScanUnconfirmedCommits` and `ListPastPartition`.

## Measurements

All are of a build at optimization level 1, on five local nodes 10 ms apart. Other work kept over 100 threads runnable on the 32 cores, so the scan's threads paused three quarters of the time.

| Query | Time |
|---|---|
| A sum over 20,000 cached flights of 100 holds | 0.52 to 0.67 s in four runs, of which about 0.2 s was the start of the command. Up to 3.6 s while the machine was busiest. |
| A sum over a million entities, of which 73% were not cached, during their demotion | 24 and 27 s, and 38 µs of CPU time for each entity. The page caches' bytes and entities did not change. |
| 2 million rows as CSV; in Python; in TypeScript | 3.4 s; 3.6 s; 3.0 s |
| The same rows, grouped by a reduce statement | 21 s, on one paused thread |
| A full scan of one 240 MB entity | 2.1 s, against 0.35 s for `pindb sql` |

The effect on holds could not be measured on that machine. In five alternating pairs of `pindb bench peak`, a loop of the million-entity sum changed the hot p99 by −21, +70, +6, +11 and −11 ms, while the p99
without it ranged from 27 to 102 ms. The median changed by −0.9 to +6.3 ms. In a profile of one owner, the threads that list names and take snapshots at the calls' priority had 3% of the samples.

TypeScript first took 11.7 s for those rows. Any 16 digits in a response selected its exact decoder for long integers, and hexadecimal ids have such runs. It now looks only where a number can start.

## Left

- A query of a cached class needs the object store, because only that knows every placement group.
- Rows enter `results` on one thread, through JSON.
- With 32 ranges at a time and two round trips for each, a small query on a fleet of 40,000 partitions would take a minute or more. That was not measured.
