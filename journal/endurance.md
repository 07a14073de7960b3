# Endurance

## Problem

The owner's disk cache, dropped idle entities, rarer checkpoints and load-based placement had only run for minutes. `scripts/soak` runs longer,
but on one machine, at a sixth of the peak rate and without faults. The goal is two hours of peak load with a ten-minute retention and a fault every few
minutes, in which everything levels off. That run has not been made yet. This entry describes the command, and a rehearsal of 48 minutes, which failed two checks.

## A workload of bounded size

`pindb bench peak` keeps every hold until it verifies them at the end, and creates ten flights a second, so its growth would hide a leak.

| Option | Decision |
|---|---|
| Repeat short runs, and delete the flights between them | Not built. The load has gaps, and no database gets old. |
| Overwrite fixed rows, as `scripts/soak --fixed-size` does | It is not the peak workload, and runs no alarm. |
| Let the example's alarm expire the holds, and reuse the seats | Chosen, as `--hold-ttl`. |

Each hold is looked up 25 to 50 s after it was sent, when it has normally reached the archive. A later loss would be seen only by a read, or by the checks of
sequences and checksums. The load is heavier than `peak`: each hold is also deleted and listed, and the hot flight logs 190 MiB a minute.
With ten minutes of idempotency results, that flight had 399 MB in minute 41.

The limit of 20% growth between the middle and the last third was fixed before the run.

## The rehearsal

It used a build without LTO from shortly before d9a299b, nine 2-core virtual machines 10 ms apart, the full population of 30,000 flights, and 15 faults.
The machines differ in speed by up to a factor of 2. There was one run.

All 9,455,879 acknowledged holds were verified, with no violation. `pindb archive verify` restored all 30,017 entities (3.27 GiB) in 200 s.

| Minute | 1 | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | Median of 17 to 32 | Median of 33 to 48 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Bucket, MiB | 3,459 | 4,148 | 4,998 | 4,323 | 4,466 | 3,439 | 4,430 | 3,770 | 4,459 | 4,271 | 4,189 |
| Memory of all nodes, MiB | 4,884 | 5,296 | 5,218 | 5,547 | 6,357 | 6,628 | 6,951 | 7,624 | 6,540 | 6,358 | 6,911 |
| Largest node, MiB | 1,608 | 728 | 832 | 1,212 | 1,454 | 1,459 | 1,458 | 1,572 | 1,454 | 1,458 | 1,480 |
| Disks of all nodes, MiB | 4,720 | 6,979 | 7,538 | 5,791 | 5,226 | 6,397 | 5,692 | 6,019 | 8,428 | 5,576 | 5,973 |
| Threads of all nodes | 323 | 400 | 344 | 351 | 365 | 367 | 357 | 378 | 377 | 362 | 372 |
| Descriptors of all nodes | 1,282 | 1,242 | 1,235 | 1,234 | 1,193 | 1,220 | 1,209 | 1,190 | 1,201 | 1,246 | 1,234 |
| Hot hold p50, ms | 16 | 22 | 22 | 17 | 17 | 19 | 20 | 19 | 19 | 19.1 | 19.6 |
| Hot hold p99, ms | 27 | 54 | 54 | 31 | 26 | 30 | 31 | 46 | 34 | 33.1 | **41.6** |
| Cold hold p99, ms | 24 | 28 | 27 | 23 | 21 | 23 | 24 | 25 | 28 | 24.3 | 27.7 |

- **The hot p99 failed the check**, with 26%. It follows the owner more than the time: without a fault it was 25 to 34 ms on most owners, 42 to 54 ms on
  others, also in minutes 5 to 12, and 200 ms on the owner of minutes 20 and 21. A third of this run has only three or four owners, so a longer run must decide.
- Memory rises in steps when a node inherits flights, and the page cache does not return its memory when they leave. The three processes that ran
  throughout had 247, 490 and 235 MiB beyond their cached pages in minute 10, and 291, 582 and 398 MiB in minute 48. That includes the cache's free pages, for
  which there is no metric, so this run cannot exclude a leak of a few MiB a minute.
- Disk use was at its highest in the last minute. A host keeps a partition's files for ten minutes after losing it, and two owners had just changed.
  A similar peak of 8,314 MiB in minute 13 fell to 5,237 MiB a minute later.

### A new standby never caught up

From minute 13 on, the hot flight's partition got a new standby nine times. Seven of them were still behind at the next change, after up to 346 s.

A standby that is behind the checkpoint applies layers. It read them in serial steps of 2 MiB of the *database*, each with a round trip to the object store.
The buckets of the idempotency key index are spread over the file, so even a small layer can take 200 steps. Meanwhile the owner, which has no
ready standby, checkpoints several times a minute, and the standby is behind the checkpoint again. Twelve times, garbage collection deleted a layer before it was read.
The hot flights of shorter runs are too small to show this.

| Fault | Slowest hot hold with a ready standby | With one that was behind |
|---|---|---|
| The owner is killed | 0.64 and 0.77 s | 1.8 s |
| The owner is paused | 1.0 s | 2.8 s |
| The owner and two relays are lost | Did not occur | 6.8 s |

A step now covers 32 blocks, wherever their pages are. In a test with one small layer of a 49 MB database, a catch-up fell from 27 GETs to at most 4.
Running the old steps concurrently would have kept their number of requests, and was not built.

A run of 15 minutes with this change had the same hot flight and faults, but six other hosts and no padding of the cold flights. After the pause in minute 13,
where the old build first failed, the new standby was ready at the next sample, 50 s later. The lag was 0 in the samples of minutes 13 to 15, against 45, 105 and 165 s.
That is one case, and the old build also caught up in two of nine. All 2,969,920 holds were verified; the result of that run's archive check was not kept.

### The loss of the owner and its standby failed calls

In minute 19 the owner and two relays were destroyed, and one of those relays was the standby. The successor answered its first hold after about 4.5 s, but it
read the whole flight from the object store, in 1,519 chunks, while it served the backlog. Holds waited for up to 26 s, and the backlog lasted 55 s. The generator
reached its limit of 32,768 calls in flight and did not send 42,961 holds, and 402 reads failed at their 60 s timeout. No call failed in any other fault.

**This is not fixed**, and the change above does not affect it. That successor remained close to saturation afterwards, at 59 s of CPU time a minute against
about 48 s on other owners. It is not known why reads waited twice as long as holds.
