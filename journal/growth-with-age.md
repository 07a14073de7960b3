# What grows with a cluster's age

A review listed everything that is kept per deployment, log, start or node id. Bundles were the only large item: 38 KB for the example
application, and megabytes with libraries, for each deployment for ever. They are now collected. The others stay, and
[Limits](../docs/internals/limits.md#growth-with-a-clusters-age) has their sizes.

## Bundles

| Option | Result |
|---|---|
| Delete the hashes that the manifest does not name | Breaks R11 twice. A pending put can publish an uploaded bundle, and the same code can be deployed again while the collector is paused. A test runs the first case as a mutation, and its first seed loses a bundle. |
| The same, only for objects older than an hour | Safety would depend on the length of a pause. |
| A deployment id in the name, and a manifest field that says which deployments have one | The first plan. A paused process or a command of 0.4.0 that rewrites the manifest drops unknown fields, and every bundle would then look missing. |
| A deployment id in the name; a reader tries that name, and then the bare hash | Chosen. The manifest is unchanged, and the rule has one condition: the id precedes the history. |

It costs one more GET for a bundle of an earlier release, and up to 100 copies of code that is deployed repeatedly. Names without an id are never
deleted: their number stops rising with the upgrade. Deploying the same code again used to overwrite a damaged object, which ids would have ended, so a
read takes the latest upload of the hash. A verification or a rollback that misses an object reads the manifest again before it reports damage. A backup
that misses one copies a later manifest in its next pass.

The simulation has no deployments, so the collector has a seeded property test of its own: four deployers with collectors and a reader, whose
requests are delayed by up to 3 s, on one bucket.

## What stays

These are arguments from the code, not model checks.

| Item | Why deleting it is unsafe |
|---|---|
| A closed log's manifest | A paused host's claim can land at any time on a partition whose manifest has not changed, and names that host's log. The next claim needs to read that the log is closed (R9). If absence meant closed, a deleted manifest would lose commits silently. A late duplicate of the creating put would also reopen the log, and a relay with an old disk would never drop its batches. |
| Its progress record | It could go, but that only halves the count, and ends the detection of a lost manifest. |
| A boot id | A data directory of any age is recognized by it (C2). |
| A removed node's registration | It is what refuses the id, and the id's disk was declared lost. |
| A relay's seal | Without it, the relay would grant a paused writer a lease (R7). |
| A superseded boot id in memory | Without it, messages could go to the superseded process. |
| A removed node's record in memory | A peer that has missed the removal would spread the earlier record again. |

With three buckets, a deleted manifest leaves its cell anyway. A bound on logs needs ordered log ids, such as a node's id and a counter, and a floor in the
node's registration below which every log is closed and expired. That changes R9 and R11, for about 14 MB a year in a fleet of 120 hosts.

Six nodes under `scripts/soak --faults` gave the sizes: 573 to 1,194 bytes for a log manifest without segments, 164 to 787 for a progress record, 133 to 135 for
a boot id, and about 3,300 for a registration with 32 partitions.

## Idle SQLite connections

They grew from 1.8 to 8.3 MiB in 15 minutes, which looked like a leak. The pool has 8 shards of 16 connections, and each new thread takes the next shard, so it
fills slowly. In a test that fills it, SQLite reported 2,177,216 bytes for the 128 connections after 64 threads, and the same after 256. The bound stays
2 MiB for each connection. A first version of that test kept only 16 connections, since each thread took over those of the one before.

## A first run with faults

`scripts/soak --faults --minutes 21` ran a development build on a loaded machine, with 563,116 checked writes and 42 faults. The archive verified.
The run is too short for the script's verdict, and it does not show that memory levels off. These are means:

| Minutes | 0 to 7 | 7 to 14 | 14 to 21 |
|---|---|---|---|
| Anonymous memory of the two nodes that were never killed, MiB | 111, 113 | 131, 129 | 147, 143 |
| Their threads | 82, 71 | 76, 71 | 79, 72 |
| All data directories, MiB | 490 | 829 | 985 |
| The bucket, MiB | 345 | 572 | 618 |
| Layers; segments | 120; 134 | 344; 191 | 348; 220 |
| Log manifests | 12 | 23 | 33 |

The databases had 124 MiB at the end, against 93 MiB after a run of two minutes. The disk caches were 83% of the data directories. The rise in memory was not attributed.

## The rise was in glibc's arenas

A soak of a release build rose by 0.3 MiB a minute in its second half hour. We had looked for a leak in jemalloc's heap. But by `/proc/PID/smaps`, glibc's arenas had 2 MiB in a node that was
40 s old, 12 MiB at 5 minutes and 53 MiB at an hour, while jemalloc's share stayed at 90 to 110 MiB. `malloc_stats` in the oldest node showed 101 arenas with 68 MB, of which 9 MB were in use.
Blocking threads come and go, each new one takes another arena, and a zstd context that is freed there stays resident.

| Option | Result |
|---|---|
| `malloc_trim` with each purge | It returned 6 MiB, since it does not shrink the top of an arena other than the first. |
| A fixed `M_MMAP_THRESHOLD` | Not built. Each context beyond the pool's would cost a mapping, its page faults and a TLB shootdown. |
| Replace `malloc` by jemalloc for C code too | Not built. It would also bind programs that embed a node. |
| **At most four arenas** | Chosen. Small allocations still come from each thread's cache. |

Both soaks ran `scripts/soak --faults` on a machine whose load average varied from 20 to 400, so their request rates varied too. The second verified 1,525,600 writes through 132 faults. These are the means of each third, in MiB:

| Anonymous memory of the two nodes that were never killed | First | Second | Last |
|---|---|---|---|
| 1fcb5c29, 75 minutes | 128, 133 | 153, 154 | 165, 167 |
| With four arenas, 66 minutes | 106, 106 | 122, 117 | 125, 123 |

The script judged one of the two nodes level, in memory and in threads, and the other still rising in both. The bucket and the disks were level within its tolerance, although they grew by 8% in the last third.
So the arenas explain about 40 MiB.

## Three more causes

To tell live memory from the allocators' free memory, a scratch build (opt-level 2, no LTO) had jemalloc's `stats` and `profiling` features, and wrote its statistics, `mallinfo2` and
a heap profile every 30 s, with a sample every 16 KiB. A copy of the soak injected a fault of 3 s every 5 s, six times the usual rate. The machine's load average varied from 60 to 990.

After half an hour of the ordinary soak, a node's 120 MiB were about 31 of live heap, 29 in jemalloc's thread caches, 23 of freed pages that wait for their decay, 14 in glibc's heap,
8 of jemalloc's metadata and 7 of partly used slabs. The rest were page frames and stacks.

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| A coordinator's feed kept its last 32,768 facts, mostly lists of standbys | Between minutes 7 and 28 of the fast run, about 250 faults, the live heap rose by 7.9 and 7.6 MiB, and the feed's facts were over 80% of that | A fact is dropped after a minute | Through 360 faults, 437 deploys and 199 moves, the live heap went from 35.7 to 35.2 MiB, and from 31.7 to 32.8 |
| The event loops used tokio's blocking pools | Their threads never fell: 7 became 10, and 6 became 14 | They use [our pool](blocking-threads.md) | 1 to 4, without a trend |
| zstd's contexts fragmented glibc's heap, which nothing purges | It grew to 10 to 15 MiB within 20 minutes, of which 6 to 9 were in use | zstd's feature `with-rust-allocator` | 0.7 MiB throughout; the contexts are now part of the live heap |

Each has a unit test, which failed when its change was undone. The changes were not soaked apart, and their effect on CPU time was not measured.

What was wrong or was left:

- I expected a map with an entry for each log, peer or deploy. The profiles showed none. The cache of 256 manifests and the disk cache's index take under 1 MiB each.
- I expected the SQLite connections and the page cache to fill for the whole hour. They stopped growing within about 10 minutes, the cache at 6 to 8 of its 16 MiB.
- The thread caches looked like a rise, but they reach 25 to 40 MiB within 10 minutes and then follow the number of threads. A lower `tcache_max` might save 10 MiB or more. It was not tried, since calls allocate from them.
- Freed pages vary between 1 and 45 MiB from one sample to the next, with the load. The script's tolerance is about 3 MiB, so on a shared machine one run can be wrong either way.
  It judged the memory of the build without these changes level, although its feed grew.
- When the CPUs are short, the `background` pool has 4 to 8 more threads for as long as that lasts. That exceeds the tolerance of 2.

## A level hour

`scripts/soak --faults --minutes 66` ran once on each of two release builds, with unchanged tolerances. Every answer was right through 132 faults, and both archives verified.
The runs checked 1,396,925 and 1,335,176 writes. These are the means of each third, for the two nodes that were never killed:

| | Before (78fba376) | With the three changes (44a564d7) |
|---|---|---|
| Anonymous memory of the first node, MiB | 108.8, 117.3, 119.1 | 95.3, 105.2, 105.5 |
| Of the second | 109.6, 121.8, 119.6 | 94.3, 105.0, 105.1 |
| Threads of the first node | 70.2, 69.0, 72.5 | 66.8, 62.0, 61.7 |
| Of the second | 68.0, 69.2, 74.8 | 64.0, 62.3, 60.4 |
| All data directories, MiB | 687, 874, 841 | 488, 856, 905 |
| The bucket, MiB | 446, 553, 463 | 256, 546, 533 |
| The script's verdict | Threads rise | Level |

So the known issue is closed. The runs did not have the same conditions: the load average reached 990 at the end of the first, which added threads, and at the start of the second.
The second one's data directories grew by 6% in its last third, within the tolerance of 10%. Its write rate varied with the machine's load. Another run of the changes (opt-level 2, no LTO) was stopped after 45 minutes to free the machine.
Its nodes had 101.5, 99.8 and 101.7 MiB, and 101.8, 95.0 and 100.0 MiB, in the three periods of 11 minutes before that. No run of the changes was longer than 66 minutes.

Such a run still adds about 100 log manifests, as many progress records, and 33 boot ids, for the reasons [above](#what-stays).
An entity with both an alarm and a delayed message [still stays active](../docs/internals/dormant-entities.md#what-becomes-dormant): ending that needs a second time in the dormant layers' format.
