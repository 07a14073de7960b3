# The page cache

## Problem

A host has 3.2 GB in 30,000 databases and 1 GiB of memory. Transactions, sorts, exports and imports can each exceed
memory. None of them may delay another entity.

## Design

One structure, `PageTable`, holds all of those, so there is one budget, one eviction path and one place that verifies
the disk. Each table has its own lock. A global LRU list was rejected because every hit would write shared memory; a hit
here sets a bit in the table.

Eviction is per page. Whole 64 KiB chunks would need less than the 631 B that a spilled 52 KB database now takes, but a
hold changes only 6 of its 13 pages, and a random update of a large database would write 16 times as much. That variant
was not built. A page keeps its disk address for life, so a database stays contiguous. A fault first tries `RWF_NOWAIT`,
and tells the scheduler and reads ahead only when the disk is really needed.

A cold hold takes 11.7 µs in memory and 23.9 µs spilled. Reads that miss the kernel's cache were not measured.

## What failed

- **`randomblob` stalled every writer.** With no lock of ours in common, I assumed that entities were isolated. But SQLite
  holds its generator's mutex for a whole `randomblob`, and each write transaction takes that mutex for its journal
  header. Beside `randomblob(100000000)`, the slowest cold hold took 266, 217 and 317 ms. With `random()` and
  `randomblob()` on a generator per thread it took 12, 12 and 8 ms (alternating runs on a loaded machine, where the
  slowest hold with no neighbour took 3 to 12 ms). The mutex is still taken for four bytes per transaction.
- **A full spill file refused writes too early.** Memory held clean pages that eviction had not yet dropped. A writer
  now waits for one eviction round before it fails.
- **The free-space check refused all writes** on a file system that reports no size. The full-disk test caught it.
- **Prompt writeback made fsync slower.** I expected the kernel's periodic flush of the spill files to hurt a relay on the
  same disk. A separate probe wrote 7 MB/s at random offsets beside an open-loop 4 KiB `fdatasync`. Its p99 was 14.4, 8.4
  and 11.4 ms with default writeback, and 14.6, 12.3 and 15.4 ms with `sync_file_range` after each MiB (42 s each,
  alternating, on a busy shared disk). It was not adopted. A second probe measured the third of five `fdatasync` calls, 1,000
  times a second on 10 dedicated cores, in single runs of 4 to 40 s. Its p99 was 0.8 and 0.9 ms without spilling, 1.2 ms with
  spilling but no writeback, and 3.3 ms with each file flushed every 30 s. With one file flushed every 1, 5 and 20 ms it was 0.9,
  2.3 to 3.2, and 1.1 ms. Appending instead of overwriting gave 46 ms. The disk had other users, so pacing is neither shown to
  help nor ruled out. The test machine lets pages stay dirty for 600 s instead of the usual 30, so its short benchmarks hardly
  ever include spill writeback.

## The storage layer alone

These figures predate in-place commits and the [dropping of small databases](density.md). The machine was a heavily loaded 32-core AMD EPYC virtual
machine. A hold is one read and three writes, with a new session, the commit and the deltas.

```sh
cargo run --release -p pindb-storage --example benchmark -- hot   # or cold, search, threads, host, large 1
```

| Measurement | Result |
|---|---|
| Memory per spilled 52 KB database (one run) | 631 B |
| Peak RSS with 29,000 × 52 KB, 900 × 250 KB, 99 × 5 MB and 1 × 1 GB, a 512 MiB cache and 100 MB commits (worst of three) | 793 MiB |
| Cold hold p99 there, alone and beside those commits (worst of three) | 61 µs, 74 µs |
| 10.5 GB with a 128 MiB cache (one run): load, index 10 million rows, export | 51 s, 17 s, 5.7 s; peak RSS 411 MiB |

## At full size

With a cache of 256 MiB, a 2-core owner at peak wrote 1,950 pages a second to the spill files and read 2,300, and the eviction thread took
0.012 cores. With a quarter of the memory as its cache, and small idle databases dropped instead of spilled, that fell to 260, 300 and 0.002
cores. So the spill path needed no change. A larger cache grows for longer, and a page fault can stall these virtual machines for
milliseconds. The eviction thread therefore keeps 2 MiB of frames resident ahead of that growth. This moves the faults off the event loop, saves no CPU time,
and was not timed by itself.

After ten minutes of peak load, with 1.8 million holds on the hot flight, the owner spilled 480 pages a second and read 120. It used 0.77 cores,
and the hot and cold p99 were 36 and 33 ms, with no hold above 53 ms (one run on six 2-core hosts).

## Keeping memory on one core

Publishing first replaced the committed frame with the pending one, which freed another thread's allocation. It then
copied into the old frame, until [pooled frames](memory-budget.md) made the copy unnecessary. Connection pool shards were first chosen by database, and are now chosen by thread. Both
changes are in 753b27b. Three alternating runs of 74782db and 592973d on an idle machine:

| | Before | After |
|---|---|---|
| Cold hold p50 (µs) | 13.5, 13.7, 13.8 | 11.6, 11.7, 12.1 |
| Hot hold p50 (µs) | 9.1, 9.6, 9.0 | 9.5, 9.3, 9.3 |
| Thousand cold holds/s, 8 threads | 307, 247, 315 | 337, 405, 333 |

They were separated only on a loaded machine, in thousand holds/s on 8 threads: 66, 123 and 146 before; 115, 100 and 276
with the pool change; 148, 243 and 248 with both.
