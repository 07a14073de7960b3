# Restoring a full host after a failover

This entry predates [short leases](short-leases.md) and [standbys](standbys.md). Its reads from the object store now serve partitions without a usable standby.

## Problem

Each of a dead host's 30,000 entities should acknowledge a write within 2 s. The first complete version took 4.6 to
10.4 s, and the 1 GB database was usually last.

Method: `pindb bench host-death --local --warmup 3 --duration 12`, release build without LTO, nine nodes, the object
store and the generator on one otherwise idle 32-core virtual machine. Versions alternate, three runs each. The
databases are padded with random bytes, so nothing compresses. Every run verified all its writes.

## Roofline

The lease ends at 750 ms. Closing the log and claiming need three serial PUTs, so the first write can come at about
0.95 s. What remains is 1.7 GB through one store process, 30,000 cold calls, and the hot flight's backlog.

## Causes

1. **Checkpoints fell behind the load.** The benchmark writes 3 GB in about 20 s. One paced checkpoint at a time left
   much of the 1 GB database in segments, which are not addressable by chunk, so the successor replayed it before
   the first call. I had assumed that a threshold bounds the replay. It does so only if writers can be made to wait.
2. **The read cache was too small and filled with the wrong data.** A successor needs 210 MB. With 128 MiB the
   read-ahead of some partitions was skipped, and the background page-in of the large database took the rest.
3. **Bulk work ran on the node's I/O threads**: request signing, and a copy that joined all extents of a partition.

## Results

Milliseconds from the kill to the last acknowledged write of each size, for three runs:

| Version | 50 KB | 250 KB | 5 MB | 1 GB | Hot flight | GETs | MB read |
|---|---|---|---|---|---|---|---|
| 3be05d2 | 5,386 / 4,583 / 3,334 | 5,206 / 4,432 / 2,525 | 4,907 / 4,086 / 2,443 | 10,371 / 3,836 / 5,816 | 1,966 / 2,200 / 1,814 | 6,752 to 10,120 | 3,830 to 4,344 |
| 81ef606: all three fixed | 2,097 / 2,071 / 2,025 | 1,718 / 1,820 / 1,692 | 1,718 / 1,774 / 1,691 | 1,091 / 1,079 / 1,218 | 2,275 / 1,310 / 1,997 | 3,605 to 4,142 | 1,590 to 1,692 |
| 4d2b2c9 | 2,746 / 2,068 / 1,959 | 2,365 / 1,633 / 1,563 | 2,427 / 1,632 / 1,555 | 1,061 / 1,136 / 1,311 | 2,722 / 1,833 / 1,883 | 3,619 to 4,118 | 1,504 to 1,591 |
| 74ec6cc: hot entities first, more threads | 2,175 / 2,171 / 2,000 | 1,639 / 1,670 / 1,623 | 1,633 / 1,670 / 1,562 | 1,129 / 1,093 / 1,091 | 2,308 / 2,619 / 1,897 | 3,455 to 4,018 | 1,591 to 1,622 |

The three fixes (8f3bfab, f839da2, 81ef606) were measured together, not one by one. They made a run, most of which is
the bulk load, about 5 s longer. The last row gained nothing: its change (1569293) was removed by 0957240.

Phases at 81ef606: the log's recovery takes 162 to 221 ms. Counted from its end, partitions open after 40 to 410 ms,
and their entities are all restored after 306 to 1,079 ms. The first write comes 1.0 s after the kill.

**The target was missed by a little**: the median of the nine later runs is 2.07 s, with a range of 1.96 to 2.75 s. The
survivors' own p99 over the 12 s is 35 to 99 ms beside a floor of 23 to 54 ms: the one machine is saturated. In a
profile on a loaded machine, the kernel's zeroing of new pages was the largest cost, about a quarter of the CPU time.
A restored byte passes through four new buffers (response, block, image, page cache), so the next step is to
decompress into reused buffers and build pages directly in the cache.

## A 10 GB database

One run per version on a loaded machine, development build, no injected latency, no retention: insert 10 GB of random
rows into one entity, kill its owner at once, update a row, read 98 sampled rows, then verify the archive.

| Version | Load | First write | 98 reads | Verification |
|---|---|---|---|---|
| 74ec6cc | 212 s | 2.1 s | about 45 s | stopped after 7 minutes and 710 GB read |
| 4a3aebb | 200 s | 1.7 s | 1.3 s | 21 s |

All answers were right in both. The first version read about 68 blocks for each chunk. An index entry covered all
chunks from a block's first to its last, and each layer's first block held chunk 0 beside a chunk from the end of the
file. Layers also accumulated while one long compaction ran. Index entries now cover consecutive chunks only, and
the checkpoint task merges the newest layers itself once there are more than 12. No test with small databases showed
either defect. Peak memory was 1.4 GiB on the owner and 1.6 GiB on the successor, above the 1 GiB target.

## Overload of the store

With 200 nodes starting at once, six tries with three duplicates each kept a slow store overloaded. Duplicates and
retries now share a budget of one per two successes (68d472b).

## A large hot flight, and a log with many segments

The runs above killed the host after a few seconds of load, when the hot flight was small enough to be restored whole.
One run with 150 s of load and a segment every 200 ms (about two hours' worth of segments) took 2.43 s for the 30,000
cold entities on a shared machine, so the age of the log matters little. But the hot flight took 7.9 s. It was now paged
in, each hold touches random index pages, its page faults are serial, and the background page-in had four reads in flight.

A fixed higher number would let an idle 1 GB database take the requests that 30,000 small ones need. Instead each page
fault after the fourth adds four concurrent reads, up to 48 (c4085fc).

`pindb bench host-death --local --entities 500 --max-size-kb 50 --hot-rate 6000 --warmup 50 --duration 6`, from the fault
to the hot flight's probe write, on a heavily loaded machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Four reads | 5.28 s | 4.08 s | 8.65 s |
| Up to 48 | 2.85 s | 2.50 s | 3.33 s |

Both third runs shared the cores with a compiler, and in the later one 16,740 hot holds failed; their error codes were
not kept. No run had a wrong answer. A large hot flight still missed 2 s.

## Using the lease's idle time

A profile at 7eb0119 corrected the guess above: restoring was about a quarter of the CPU time, and the calls themselves most of
the rest. The bound is the lease (750 ms), a seal (10), the closing put (about 50), the slowest of 32 claims (about 150), and
some 15 core-seconds, or 0.5 s on 32 cores: about 1.5 s. All other work was moved into the lease.

Method: `host-death --warmup 1 --duration 6` with the full size mix on an idle 32-core virtual machine, at 907cb98 with one change
turned off at a time. Each row is **one run**, and the totals vary more than most changes gain, so the column that a change acts on
says more. In the first row the machine waited for its hypervisor. Milliseconds from the kill:

| Variant | First index read | Seal to tail uploaded | Last claim | Last 50 KB | 1 GB | Nodes' CPU in 3 s | Survivors' p99 / floor |
|---|---|---|---|---|---|---|---|
| All changes | 438 | 76 | 1,217 | 2,080 | 3,041 | 36.0 s | 39 / 27 |
| No upload before the seal | 414 | 140 | 1,075 | 1,621 | 1,142 | 25.2 s | 38 / 51 |
| Warm-up at 450 ms, not 255 | 605 | 10 | 1,048 | 1,563 | 1,148 | 26.9 s | 38 / 25 |
| Prefetch at normal priority | 393 | 86 | 1,169 | 1,664 | 1,291 | 25.9 s | 38 / 32 |
| No decoding on the entity's worker | 388 | 29 | 1,117 | 1,649 | 898 | 29.1 s | 33 / 22 |
| First calls on all workers, not two | 414 | 41 | 987 | 1,546 | 947 | 26.5 s | 51 / 49 |
| First calls on one worker | 489 | 131 | 1,036 | 1,742 | 1,146 | 27.0 s | 25 / 22 |

The earlier warm-up and the low priority show no gain here. Starting the upload at 355 ms instead of 455 then brought its column
to 10 or 11 ms in all seven later runs. At 5aa78ed:

| Workers for first calls | Last write | Survivors' p99 / floor |
|---|---|---|
| Two | 1,769 and 1,831 | 33 / 21 and 54 / 29 |
| **One (chosen)** | 1,816 and 1,871 | 23 / 18 and 23 / 23 |

Only one worker comes within both targets on a machine that all nodes share. It serves about 4,000 first calls a second, so a
cluster with three successors would need over 3 s for a full host (calculated). Such successors now get [more workers](site-loss.md#workers-for-first-calls).

Single runs with two workers: three nodes of one site killed, one of them full, 1.70 s; the host and two relays, 1.84 s; after
47 s with `log.segment_interval_ms=60`, 1.62 s; the large hot flight of the previous section, now read whole during the lease,
1.41 s. **A paused host took 2.03 and 2.53 s.** Its claims were as early as after a kill, but the nodes used 34 and 46 s of CPU time.
Both runs also waited for the hypervisor, and the cause is not established. The 1 GB database is sometimes last, probably when
much of its bulk load is still in segments.

What failed:

- Yielding the core after each first call cost about 0.3 s (1.76 and 1.78 s against 1.37 and 1.61, 7,000 entities on 10 dedicated
  cores) and did not clearly help the survivors.
- Low-priority reads of the tail starved on a saturated machine while calls waited for them, so those have normal priority.
- A thread inherits its creator's priority, so background tasks left low-priority threads in the archive's blocking pool (02aa44b).
- A duplicate cannot speed up a conditional put that was applied; it fails and needs a read. A slow put now gets that read at once.
  In the same small runs the last claim came 182 and 116 ms after the close, against 193 to 252 ms in six runs without it and
  the previous fix.

## Planned moves without retries

The first run without retries failed 1,433 hot holds, whose queue overflowed during the restore. A busy entity now skips the wait
behind cold restores, and may queue four times as many calls for 10 s. With the full size mix no move began within 4 s,
presumably because its uploads waited for checkpoints; they no longer do. No call has failed since. The slowest hold took 425 ms
with the full mix (279 ms on cold flights), and 356 ms with 2,000 small flights, one run each. Three serial puts take 150 to 330 ms
of that, and the hot flight's replay and backlog the rest.
