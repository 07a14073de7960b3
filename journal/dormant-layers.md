# Dormant layers

## The problem

An owner and its standby kept every name of a partition in memory, deleted ones for ever, at 330 to 490 bytes each. Each full compaction rewrote all of them, a scan
visited all every 8 s, and a layer's index was one frame, which panics at about 17 million names. The target is 8 million stored entities on a host, and 16 bytes for a
dormant or deleted name.

A restarted host also held far more than those bytes after deletions: 280 MiB each, on two hosts, after 100,000. A standby allocates 64 KiB of page cache in advance for each entity, and the count
included deleted names and key stores. It now counts the active databases. The prefetch also created a slot for each deleted name.

## Options

Only the chosen one was built, so the others' figures are estimates.

| Option | For | Against |
|---|---|---|
| A block index in every layer | One format | Each restore, checkpoint, eviction and listing of an active entity would become a lookup in up to 48 layers. A failover without a standby gains a serial read. |
| Dormant layers with an index in key order, and an address in each entry | One table serves lookups and listings | Two reads per call. Compactions read in hash order, so each needs an external sort or random reads. |
| **Dormant layers beside the existing ones: snapshots in hash order with fence pointers, and a table of names** | Nothing changes for active entities or for stored layers. One read per call. | The names are stored twice, and a writer sorts up to a million in memory. |
| Forget deleted names, and start new ones above a partition's highest sequence | No cost at all per name | A new entity would not start at sequence 1, and the history's check for gaps depends on that. |

## Rules that keep it small

- **The layers define each of their entities completely.** A checkpoint copies a dormant entity's snapshot back. So dormant layers need no order, any of them can be merged, and a merge may drop every name that the
  other layers have. Databases over 8 MiB stay active, since that copy would be too large.
- **A checkpoint writes an entity whole while a demotion of it can still be recorded.** Otherwise its deltas would lose their base. Aborting the demotion instead would starve it in a large partition.
- **A slot pins its entity's metadata.** The runtime asks for it several times per activation without waiting. Without pins, it cannot tell a commit that is not archived yet from one that is demoted already.
- **A deletion stays with the snapshots only while it hides one.** Listings then never read the deleted names, and the merge for erasure never rewrites them.
- **Which entities a view has lost follows from the nonce of their layer.** The fingerprints have 32 bits, and would collide for about one entity in 100,000.

## Wrong guesses

- Key stores were to stay active. But a deletion with keys leaves one for a day, so churn would still have filled memory. They have their own kind of layer, so that their expiry rewrites no entity.
- Large key stores were demoted while in use. Their pages are read on demand, so each fault would read the whole snapshot from the store. A pinned database that may be paged in now stays active.
  That was found because three of 150 simulated seeds hung in a page fault, which a simulated turn cannot wait for. It was not the only cause: `--dormancy --runtime --seed 144` still hung
  there afterwards, following damage to its host's disk cache. That was the simulation's fault: a key store's page fault blocked the only thread, which also had to run the read. A real host reads on
  other threads. The simulated runtime now gets every database whole.
- A damaged block was to affect only its own entities. A review found three exceptions. The load of a partition's alarms ended at the first error, on each attempt, so one block withheld the later alarms of all layers.
  Nothing replaced a damaged table of names or times, although a merge derives both from the snapshots. And a merge that kept failing was always planned first, so the other kinds were never merged or erased.
- Filters alone were to decide whether a layer holds replaced data. With 50,000 active names, a false positive is then almost certain, and every layer would be rewritten daily. A lookup confirms the first hit.
- A failed read of an index was simply repeated by the next caller. With a lost layer, each call then made three reads and two reloads of the manifests, and a partition's calls made them in turn. With 30 ms of
  store latency and 300 callers on a loaded machine, the error took 10.3 s at the median and 14.1 s at most, in one run. A damaged index was rebuilt from the whole layer each time. The layer now keeps an error that has
  recurred with new manifests, and only a background task reads it again: 0.04 s and 2.2 s. Keeping the first error would have turned a stale view or one bad response into damage.
  An entity that only segments have is replayed without the index, which the checks of sequences and pages refuse if it had a snapshot. A lost `.keys` layer still fails every activation: a key store's sequence is
  then unknown, so it can neither be continued nor be replaced.

## What remains

Erasure still rewrites all of a partition's dormant entities once per retention window, if one of them was written. The awakened entities are spread over all parts, so rewriting single parts would gain little.
Names stay in memory until their checkpoint, which is up to 48 MiB of log or 30 minutes for each partition. A listing visits the deleted ones among them.

## Measurements

The first run of `scripts/measure-dormancy` was on one machine whose load average was 60 to 105 on 32 cores. So the times show only that nothing grows with the names; they fell as the other load did. Two hosts each own half of the
names and are the standby of the rest. The entities are copies of one small flight, written directly as layers, and a fifth have an alarm in a year. The object store is local.

| | 4,000 active flights | And 8 million dormant | And 20 million deleted |
|---|---|---|---|
| Resident memory of the two hosts | 274, 240 MiB | 290, 325 MiB | 378, 391 MiB |
| Dormant indexes per host | 0 | 27 MB: 3.4 B per name | 78 MB: 2.5 B per deleted name |
| Cluster start to the first listing | 3.1 s | 3.7 s | 2.8 s |
| Kill of a host to 32 written flights | 358 ms | 311 ms | 303 ms |
| Page of 100 names, median | 10 ms | 54 ms | 32 ms |
| First call to a new name; to a dormant one, median | 2.3 ms | 3.8; 2.5 ms | 1.9; 2.1 ms |
| Latest of 500 dormant alarms | 520 ms | 349 ms | 193 ms |
| p99 of cold holds | 36 ms | 24 ms | 16 ms |
| Uploads of compactions and merges in a minute | 0 | 0 | 0.2 MB |

A page of a listing costs about 130 reads here, one for each layer of 32 partitions. It took 92 ms with 50,000 dormant names.

A second run had `--churn 60000 --set archive.checkpoint_age_seconds=15`, so that checkpoints and compactions ran too:

| | Active only | And 8 million | And 20 million |
|---|---|---|---|
| Resident memory | 129, 293 MiB | 176, 324 MiB | 385, 383 MiB |
| Start; failover | 3.5 s; 406 ms | 3.3 s; 289 ms | 2.5 s; 373 ms |
| Listing; p99 of cold holds | 14; 21 ms | 42; 5 ms | 30; 12 ms |
| Uploads of compactions; of dormant layers | 0; 0 | 2.7 MB; 0 | 4.6; 0.1 MB |

The resident memory varies with the page cache that a standby allocates for the active flights. Its 60,000 creations and deletions through the API, beside the 28 million names, then demoted 110,000 names and key stores, and
uploaded 13 MB of checkpoints, 10 MB of compactions and 9 MB of dormant layers. After a restart, the hosts had 366 and 386 MiB. No run covers a merge for erasure at this size, or a remote store.

With `--stored 0 --deleted 0 --churn 100000`, each host had 59 MiB before and 340 MiB after with the earlier code, and 63 and 130 MiB with this. Most of those names had not reached a checkpoint.

## Reads and splits

Memory grew with each dormant entity that was read, and a listing's work with names times splits.

| Problem | Option | Verdict |
|---|---|---|
| Reads | Drop every small idle database, whether the disk cache has it or not | Written first, and not measured. A host whose disk cache is full would read its active entities from the object store, and could not call them in an outage. |
| Reads | **Drop the dormant ones, and bound the others** | Active entities behave as before, up to 690,000 with 3 GiB of page cache. |
| Splits | Only rewrite inherited layers at once | A host runs one rewrite at a time, which took 2 to 3 minutes for 1,000 pins below. Listings would fail meanwhile. |
| Splits | **A host's scans share one page, and its partitions one index. Those with at most a quarter of a layer rewrite it.** | A partition usually reads one block of each layer for a page. The rewrite serves queries, and hosts that have only narrow partitions. |
| Alarms | Restore the entities of the next 30 minutes into the page cache | With a daily alarm on 8 million entities, that is 170,000 more cached ones. |
| Alarms | **Copy their blocks to the disk cache** | No memory, and the later restore saves its read. Gaps between blocks are not downloaded, since sparse alarms would then fetch whole layers. |

**Method.** `pindb dev` ran one host, three relays and the local object store on 8 cores of a busy 32-core machine, with its data in a tmpfs. `/v1/batch` created 8 million entities of one row each, with random
32-digit names, in 180 s. `archive.max_active_entities=50000` on 16 partitions left 800,000 active and 7.2 million dormant, about 7 minutes later. Each run started from a copy of that directory, with
`node.memory_mib=8192` and `host.cache_mib=256`. It read 300,000 random entities among the first 6 million once each, and then pinned 100 new names. Each step listed up to 15 pages of 100 names, at
different prefixes. Every value and page was checked. The builds alternated, three runs each. "Before" is 94a2147a with LTO, and "after" has none.

| | Resident MiB, before | After | Median page in ms, before | After |
|---|---|---|---|---|
| 20 s after the start | 336, 335, 338 | 324, 326, 324 | 19, 16, 16 | 19, 15, 16 |
| After the reads | 1,321, 1,312, 1,324 | 617, 630, 619 | 32, 38, 31 | 25, 22, 22 |
| 10 s after the pins | 1,166, 1,155, 1,158 | 844, 868, 882 | 3,852, 4,213, 2,919 | 85, 56, 64 |
| 30 s after that step | 1,174, 1,173, 1,173 | 745, 770, 763 | 3,395, 2,986, 2,557 | 73, 56, 53 |

| | Before | After |
|---|---|---|
| Cached entities and spill files after the reads | 299,700 and 4.1 GiB | 66,900 and none |
| Duration of the reads, s | 29, 31, 26 | 36, 32, 26 |
| Dormant indexes after the pins (21 MB without them) | 288 MB | 23 to 30 MB |
| Slowest page after the pins | 5.5 s | 118 ms |
| Uploads of dormant layers within 45 s of the pins | 0 | 219 to 323 MB |

What remains grows with the partitions. With 1,000 pins and only 1,000 reads, the new build rose from 380 MiB to 2.1 GiB in both of two runs. The longer run was back at 800 MiB after 150 s, when its compactions had ended and
820 MB of dormant layers were rewritten. The dormant indexes stayed below 33 MB, so the peak is probably each child's copy of the active layers' indexes; it was not profiled. A page then took 330 to 940 ms, since each of 2,000
partitions decodes a block. Two of the first 15 pages of one run got 503 `no_owner`.
