# The layout of the archive

## Problem

Three targets pull in different directions.

- A host at 208 writes/s may send 2 PUTs per 1,000 writes: 25 a minute, manifests and checkpoints included.
- After a failover, 30,000 entities (1.7 GB, plus one of 1 GB) must take a write about 1 s after the log closes, on a
  store with a 40 ms median, a 200 ms p99 and 5,500 GETs/s.
- An idle entity may cost 1 KB of memory in all layers together.

## Options

The figures in this table are calculated. Only the last option was built.

| Option | PUTs a minute | GETs for a failover | Verdict |
|---|---|---|---|
| Objects per entity | about 12,000 | 30,000 or more: 5.5 s | misses both |
| Segments per partition, every 10 s | 192, without manifests | | 8 times the PUT budget |
| Segments per host; whole snapshots per partition every 30 min | 14 | about 2,900 for segments alone | rewrites 3 GB for each 0.3 GB of log |
| The same with delta layers, no merging | 16 | the same | half a second of the GET limit |
| Segments per host, merged; delta layers with tiered compaction | 19 | about 250 for segments, 850 for data | chosen |

## Decisions

**One format for segments and layers.** Both are runs of pieces in key hash order, in zstd blocks of at least 16 KiB.
A snapshot is only deltas over zero pages, and a small database is a large one with one chunk. So there is one reader,
and compaction streams chunk by chunk whatever the database's size. The first design had a separate snapshot per
entity "once its deltas outweigh the image". It is unnecessary: merged deltas never exceed the pages that they touch.

**Small blocks, large reads.** The unit of decompression is a block; the unit of a request during a failover is an
extent of 2 MiB. With blocks of 256 KiB, restoring 50 KB entities one by one would decompress each byte five times.

**Merging copies.** A merged segment holds its inputs' compressed runs, regrouped by partition. It costs no
compression, and indexes in memory stay valid.

**Layers share no objects.** A full compaction therefore rewrites an unchanged 1 GB database, but only after 1 GB of
newer layers. In exchange garbage collection needs names only, and never reads a layer.

**Names decide whether a pending put can publish an object (R11).** A layer's name has its epoch and the count that
the manifest will have once it is recorded. A segment's name has its batch range. No collector keeps state or trusts
elapsed time.

**Owners collect, not coordinators.** Layer directories are named by a partition's first hash, and log identifiers
are treated as hashes of the default group. Each object has one collector after any number of splits and failovers.

**Pruning follows the segments' content.** A partition pins a segment only if it has records in it, so idle
partitions send no PUT. The price: a reader cannot tell "pruned" from "never had records". With a stale partition
manifest it would silently miss commits. An owner's claim rules that out while it can serve; other readers read the
partition manifest again after the log manifests.

**History is not in the manifests.** One entry per checkpoint would be 14,000 a day for a hot flight. The manifest
keeps about 16 restore points, and a point-in-time restore lists the pruned segments.

## Measured

`PINDB_ARCHIVE_HOURS=8 cargo test -p pindb-archive costs_stay -- --nocapture` at 493a91e: virtual time, an in-memory
store without latency (so no duplicate PUTs), 30,000 synthetic entities of 16 KB, 32 partitions, 208 writes/s, 30
minutes of retention.

| Hour | 1 | 2 | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|---|
| PUTs per 1,000 writes | 1.51 | 1.57 | 1.56 | 1.56 | 1.56 | 1.55 |
| Bytes uploaded per log byte | 2.6 | 3.3 | 3.3 | 3.4 | 3.4 | 3.2 |
| Largest manifest, bytes | 4,750 | 4,813 | 4,947 | 4,687 | 4,810 | 4,523 |
| Stored, MiB | 1,134 | 2,195 | 2,589 | 2,637 | 2,673 | 2,709 |

Restoring all 32 partitions on one host took 1,655 GETs after one hour and 1,710 after eight.

On real processes, with a development build of 81ef606 on a loaded machine, one run each:

- `pindb bench archive --local --nodes 6 --max-size-kb 50 --duration 2400 --retry`: 1.35 PUTs per 1,000 writes. The
  owner of the 30,000 entities ended at 973 MiB.
- `pindb bench memory --local --nodes 5 --duration 25 --set host.cache_mib=32`: 1,414, 417 and 801 bytes per added
  entity in three rounds of 30,000, 880 on average, and no added file descriptor.
- A soak of 35 minutes at 509 writes/s, with 120 s of retention, a collection every 60 s and a 64 MiB cache, in which
  the entities grew from 3,000 to 24,215. All 1,071,221 writes and the archive were verified.

| Minute of the soak | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|
| Owner's memory, MiB | 434 | 427 | 444 | 457 | 458 | 473 | 466 |
| Another node's directory, MiB | 28 | 28 | 28 | 28 | 28 | 28 | 28 |
| Bucket, MiB (1,266 uploaded) | 96 | 153 | 175 | 204 | 196 | 228 | 194 |

The effect of checkpoints on p99 latency was not measured by itself.

## Bulk loads

A checkpoint of one busy entity held its input about five times: compressed, decoded, reassembled, merged and split into chunks.
It now folds 4 MiB at a time into per-chunk deltas, and reads the next step meanwhile. Compaction passes on a chunk that has one
version without merging it.

Compaction by size alone rewrote a growing database at each doubling, which saved a restore nothing but a few indexes. The indexes
already say how many layers hold each chunk. Below an average of two, large layers are now merged only when outweighed 24 times.
Overwritten data is compacted as before. The floor is two uploads, as a segment and as a layer.

| Single runs | 7eb0119 | Afterwards |
|---|---|---|
| One 0.8 GB database of random rows, in 4 MB commits: bytes uploaded per byte | 3.98 | 2.52 |
| The same: the owner's peak memory, MiB | 1,048 | 802 |
| One 10 GB database (loaded in 224 s): bytes uploaded per byte | not run | 3.49 |
| The whole of `pindb bench peak`: MiB uploaded | 5,076 | 4,092 to 4,814 in five runs |

The full size mix gains little, because its small entities were rarely compacted anyway.

With every checkpoint at a low priority, the full size mix took from 45 to 80 s to load on 12 cores that compilers shared, with
the log's backlog high and the host nearly idle in the slow run. Segment uploads wait for checkpoints, so a job now takes the normal
priority while checkpoints are behind. One run afterwards took 41 s.

## Soak

`scripts/soak` shortly before d4fca5e: 30 minutes at 500 writes/s, with two minutes of retention. All 903,219 writes and the archive were verified,
and no call failed. The live data grows in this workload, from 8,000 to 25,991 entities with a day's idempotency keys, so memory and
the bucket still rise slowly.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Largest node, MiB | 423 | 438 | 456 | 454 | 476 | 487 |
| Largest relay disk, MiB | 28 | 28 | 28 | 28 | 28 | 28 |
| Bucket, MiB (1,078 uploaded) | 153 | 145 | 206 | 204 | 216 | 264 |

That run could not show levelling off, so `scripts/soak --fixed-size` overwrites one row in each of 2,048 entities. In 30 minutes
at about 0bff226, all 960,389 answers were right, and `archive verify` restored every entity.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Largest node, MiB | 107 | 111 | 113 | 119 | 115 | 116 |
| Largest relay disk, MiB | 23 | 23 | 23 | 23 | 23 | 23 |
| Bucket, MiB | 479 | 671 | 656 | 718 | 769 | 672 |

## Checks

The randomized test passed 1,500 seeds, and each of four decoder fuzzers 2 million cases (493a91e). Of six defects that
were introduced on purpose, the tests caught four. The two that survived were both races between pruning and a
reader, which random latencies never made wide enough; each now has a scripted test that fails without its guard.

Chaos runs found one real defect. `pindb archive verify` repeated a check only if the partition manifest had changed,
but a merge changes only the log manifest, so it reported a replaced segment as lost. It now reports only what two
consecutive checks agree on.
