# Restoring a full host after a failover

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

**The target is missed by a little**: the median of the nine later runs is 2.07 s, with a range of 1.96 to 2.75 s. The
survivors' own p99 over the 12 s is 35 to 99 ms beside a floor of 23 to 54 ms: the one machine is saturated. In a
profile on a loaded machine, the kernel's zeroing of new pages was the largest cost, about a quarter of the CPU time.
A restored byte passes through four new buffers (response, block, image, page cache), so the next step is to
decompress into reused buffers and build pages directly in the cache.

## Uploading the tail, or serving it from the relays

Only the upload was built. Serving from the relays could save at most the recovery's two PUTs, a part of its 162 to
254 ms, and would still need one PUT to close the log. It would add a second read path, and the tail would depend on
relays that may be the next to fail.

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
not kept. No run had a wrong answer. A large hot flight still misses 2 s. Its successor could start the page-in at the
first suspicion.
