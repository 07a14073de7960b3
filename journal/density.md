# 600,000 entities on one host

## Problem

A fleet of 120 hosts needs 600,000 flights on each: 4 cores, 16 GiB of memory and 32 GiB of disk, at 4,200 holds a second, while the
host is also the standby of as many. A flight of 180 seats has ten pages, so their pages alone take 25 GB. Most of those bytes are zeros. In the
archive the same flight takes 400 bytes.

The host kept every database that it had ever activated in the spill files. Once those were full, it dropped databases and restored them
from the object store, at 40 ms or more for each call.

## Options

| Where an idle flight is kept | Disk for 600,000 | Verdict |
|---|---|---|
| Spill files, with 12 bytes of memory per page | 25 GB, rewritten at each eviction | It was the design until 427c453, and is removed. |
| Compressed images, in memory or in a file of their own | About 0.5 GB (calculated) | Not built. It needs a second format, and a compression at each eviction, and a restart loses it. |
| **The archive's own blocks, in the disk cache** | 0.25 GB | Chosen. The bytes are already compressed for the upload, standbys use the same path, and eviction writes nothing. |

## Decisions

**An owner copies what it uploads.** Nothing waits for the copy, and it is skipped when 128 MiB are pending. Indexes are copied too. An owner
used to read each segment's directory and indexes back from the object store, and a restarted host read all of them.

**Small databases have their own share of the page cache.** The page cache is always nearly full on a host with large databases, so
"drop when the cache is full" would have dropped every small database and kept the cold pages of the large ones. Databases of up to 128 KiB
are instead dropped once they take two thirds of the cache. One is dropped only if the index has its latest sequence, which was already the rule, and
only if all of its blocks are on the disk, which is for latency alone: a restore falls back to the object store.

**One CLOCK over all slots replaces the scans of all tables.** Its work follows the rate of activations.

**The index is a hash table.** It was a B-tree of keys, whose every comparison followed a pointer. A checkpoint updates thousands of entries under
the lock that calls read. Listings need order, so the first one builds a sorted set of the keys, and each page then scans a range of it.
A page used to visit every entity.

**Alarms are loaded beside a partition's first calls,** and merged with those that the calls have set. A stale entry only makes an alarm job
check the entity's metadata.

## Measured

Virtual machines 10 ms apart, and an object store of 40 ms. The owner has 4 cores and default settings. The load is
`pindb bench peak --entities 600000 --max-size-kb 0 --hot-rate 0 --cold-rate 4200 --cold-read-rate 2000 --cold-skew 0.8`, so 53% of the calls
restore their entity. Every run verified its holds. The first two were profiled for a few seconds.

| Run | Owner, cores | Its machine, cores | Hold p50 and p99, ms | Resident, GB | Disk cache, GB |
|---|---|---|---|---|---|
| 427c453 with five 2-core peers, 200 s | 1.90 | 2.85 | 16.7 and 35 | 2.9 | 0.42 |
| Later, also as the relay of five logs and the standby of 600,000 flights that got 840 holds a second, 150 s | 1.77 | 2.67 | 17.7 and 39 | 3.1 | 0.77 |
| 64b91ad with eight 4-core peers, 90 s | 1.54 | 2.09 | 19.3 and 29 | | |
| The same with 30,000 flights, which all stay in memory, 40 s | 1.07 | 1.73 | 16.5 and 25 | | |

By the last two rows, a restore and the later drop cost about 140 µs together. Other changes, to replication and to JavaScript calls, lie between the first three rows.

In the first two runs no page was spilled, and no restore left its call's thread. Pages take 2.2 GB of the resident memory. All the rest, of which
the index is only a part, is about 1 KB per flight. The standby's process had 0.2 GB before it owned anything.
`pindb bench memory` with `host.cache_mib=16` gave 351, 205 and 446 bytes per added idle entity. Those have no alarm, which adds about 150 bytes by calculation.

The 600,000 flights were created in 60 to 70 s with 2.4 cores. The generator's 256 concurrent calls were the limit.

| The owner's silent death | Slowest hold, s |
|---|---|
| Eight idle 4-core successors | 0.97, 1.00 and 1.04 |
| Five 2-core successors | 1.74 and 27 |

In the run of 27 s, one successor had no CPU time left for its fifth of the load. Its profile in the other run was flat, and a third of the machine went to relaying
and to the network. A third run on those successors also wrote to all 600,000 flights at once, with 3,072 calls in flight. That took 135 s, and 57,000 calls of the
open-loop load failed meanwhile. None was answered wrongly.

On a 2-core owner at peak, with 30,000 flights of the full size mix, the new default of 1.5 GiB for the page cache took 0.70 cores against 0.77 with 256 MiB, at the
same p99 (one run each).

## What failed

- **Slots without a database counted as empty.** On a saturated host, most new slots still wait for their first turn when the clock first sees them. The sum then stayed
  below the limit, the hand did not move, and a 2-core host spilled 2.9 GB. An unknown size now counts as the largest.
- **I expected decompression to dominate a restore.** It was 0.8% of the machine's samples. The binary searches in about 30 runs were 3.1%, since nearly each step missed the
  CPU cache. With a bitmap of each run's fingerprints they were 0.3 to 0.5% on saturated successors.
- **Small segments of a bulk creation were all merged.** New flights compress tenfold, so a full segment had under 2 MiB, and was read back and uploaded again.
  The rule now looks at the uncompressed size.
- File descriptors of the disk cache are not kept open. No function of the path lookup had more than 0.2% of the samples.
