# A host in 1 GiB

## Problem

A host with the full size mix ended `pindb bench peak` at 1,091 MiB, of which cached pages were 336. The end of the run flattered
it: the high-water mark, reached in the bulk load, was 1,677 MiB. An idle entity cost 1.8 KB instead of 1 KB.

## Where the memory was

I expected checkpoints and the page cache's fragmentation. Fixing both left 1,391 MiB. A sampling heap profile then showed at most
450 MiB of live heap beside the pages, and a walk of mimalloc's pages showed the rest.

| Use | MiB |
|---|---|
| Nearly empty pages that mimalloc keeps per thread and size class: 4.5 MiB for each of 195 threads | about 850 reserved, much of it resident |
| Records in the log's queue, of which the part that was sent is also in batches | up to 380 |
| SQLite's memory in the C library's arenas, with the stacks | about 150 |

mimalloc cuts such pages from memory that is already dirty, and only the owning thread can give them up. It also purged on whichever
thread allocated next: a trace showed 34 ms of `madvise` on an HTTP thread.

## Steps

The high-water mark of `pindb bench peak --local`, one run each, on 12 busy cores with the data in RAM. Changes that share a row
were not measured apart.

| Version | MiB |
|---|---|
| 7eb0119 | 1,677 |
| With a cache of 256 instead of 384 MiB | 1,501 |
| And pooled frames, streaming checkpoints, compact idle entities, a limit on commits being encoded | 1,391 |
| The same, purging at each free (first 13 s only; four times the page faults; not adopted) | 1,060 |
| Instead one purging thread, and SQLite on mimalloc (1e2d977) | 1,353 |
| jemalloc with four shared arenas instead of mimalloc (b7dfa49) | 996 |
| And at most eight bulk records in the log's round | 904 |

The last figure is the purge target of 896 MiB, so live memory is below it. In `host-death`, before the last step, the eight
successors reached 431 to 665 MiB. With 6,000 small flights, `large-commit` reached 903 MiB and `overload` 759. The owner of
one 10 GB database reached 899 MiB while it was loaded and scanned (32 idle cores, a real disk, one run), and its successor 297 MiB
in its first 15 s.

## The allocator

I expected jemalloc to cost CPU time. Three alternating runs of `saturation` on 10 dedicated cores did not show it:

| | µs per write | Writes/s |
|---|---|---|
| mimalloc | 156, 154, 129 | 23,614, 23,617, 25,860 |
| jemalloc | 161, 147, 121 | 22,921, 24,558, 27,449 |

The price is `make` at build time, and locks that threads share; their effect on tail latency was not measured by itself. Keeping
mimalloc would have needed a collection hook in every thread pool, and was not built.

Purging by size instead of by age keeps page faults out of the steady state. During the measured load the host took about 20,000
faults a second before, and about 200 afterwards.

## Idle entities

By the sizes of its structures an idle entity took about 1,550 bytes, in a dozen allocations. Trimming each would have left about
1,050. Instead, an archived entity with no page in memory gives up its slot, database handle and page table, and keeps a checksum
and a spill address per page. The entry is indexed by the key's hash alone, which is safe because it is used only if its checksum
is the archived one.

`pindb bench memory --local --duration 25 --set host.cache_mib=16`, one run each:

| Bytes per added entity | To 60,000 | To 90,000 | To 120,000 |
|---|---|---|---|
| 7eb0119 | 2,115 | 2,167 | 1,519 |
| b7dfa49 | 627 | 563 | 914 |

An entity becomes compact only after its segment is archived and its partition is scanned, which takes up to 18 s. With 5 s between
rounds the increments were about 1,200, 450 and 2,100 bytes, so `scripts/measure-targets memory` now waits 25 s.
