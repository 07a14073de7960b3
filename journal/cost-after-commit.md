# What a cold hold costs after its commit

## Problem

The log, the relays, the archive and the standbys take a quarter of a cold hold's CPU time, and T6 asks for half of today's. **That aim is missed.** The changes below save about a twentieth of
that quarter, and somewhat more in a saturated cluster.

## Where it goes

One owner of 200,000 flights at 8,400 holds/s with Zipf's law, 7 ms between batches, and five other nodes, for 80 s on a loaded virtual machine. A hold took 329 µs on all nodes. The last column is from eight
overloaded 4-core hosts.

| % of all nodes' samples | Local | Separate hosts | Its largest parts, locally |
|---|---|---|---|
| Relay threads | 8.1 | 4.2 | `fdatasync` 2.9, three writes 1.1, the acknowledgement 1.2 |
| Checkpoints | 2.7 | 3.0 | Merging 1.0, reading blocks 0.7, writing blocks 0.5 |
| Encoding segments | 1.7 | 1.8 | zstd, about two fifths |
| The disk cache's files | 1.0 | 1.9 | On ext4 without a journal, a new file searches past recently deleted inodes. |
| Indexes, downloads and uploads | 3.6 | 3.7 | One lookup for each entity of a segment, on the owner and on the standby |
| Encoding batches | 2.0 | 1.3 | Merging 0.7, short checksums 0.6, zstd 0.7 |
| Appends and confirmations | 3.5 | Not divided | Cache misses |

The three compressions together are under 2%. A relay's append takes about 380 µs whatever its size, because every wake-up finds cold caches and a sync sleeps three times. The log sends no needless packet: its
connections had 115.9 packets with data a second, and 116.3 in all. So what is paid for each batch falls only with the number of batches.

## Changes

The old and the new build ran at the same time on the same cores, once, with 100,000 flights at 6,000 holds/s. A row is the share of the samples in the code that its change touches. The totals, 332 and 339 µs, are within the noise.

| Change | Before, % | After, % |
|---|---|---|
| A batch merges its entries in place, takes records without copying them, and loads them into the cache together. | 2.16 | 1.76 |
| A relay zeroes its files in writes of 16 KiB. Linux had cached each 256 KiB in one folio, whose 64 blocks every write and sync visited. | 4.71 | 4.11 |
| A chunk with one version is not merged again, and a merge sizes its buffers once. | 0.99 | 0.74 |
| Fetched blocks have one map, and keys compare their hashes first. | 0.73 | 0.62 |
| A standby visits its entities only if a block is missing, and no longer after each segment. This grew with the entities: it was 0.3% with 600,000. | 0.18 | 0.03 |
| A busy log sets its timer for the next batch itself, so that no commit wakes the event loop. At 2,000 holds/s that wake-up had 0.85%. | 0.04 | 0.01 |
| Archived bytes leave their entities' accounts in steps. | One stall of about 1.7 ms for each segment, under the log's lock | 0.2 ms |

The last change cannot affect admission: before a commit is throttled or refused, all archived bytes are released. `archived_bytes_do_not_throttle_a_commit` fails without that. No other function of the log or the
archive stayed on an event loop or a relay thread for five consecutive samples of 1 ms.

## Fewer batches in a saturated cluster

On separate hosts a batch costs about 1.6 ms on the relay threads, and by an earlier measurement its ten packets about as much again. At 110 batches a second that is an estimated 9% of four cores. The interval now doubles as the idle shares of **both** the host
and its relays fall from 25% to 12%. One overloaded host among idle relays is unchanged, so the p99 of its other entities is too.

The threshold is an estimate. If queueing adds `S / idle` to a call, and a batch takes `c` of the host's time, then the best interval is `sqrt(2 S c) / idle`. With 3 ms and 0.8 ms, that exceeds the earlier limit of 8 ms near 25%.

The owner, its relays and the generator shared the cores. *Before* is the same build with `log.max_batch_interval_us=4000`.

| Cores; holds/s | µs per hold, before | After | p50 in ms, before | After | p99 in ms, before | After |
|---|---|---|---|---|---|---|
| 4; 12,000 | 154, 155, 143 | 152, 140, 136 | 26, 28, 27 | 29, 28, 29 | 63, 62, 57 | 52, 69, 58 |
| 4; 17,000 | 156, 136, 133, 172, 327 | 154, 151, 128, 139, 171 | 92, 33, 43, 158, 11,354 | 182, 129, 43, 40, 538 | 421, 97, 157, 1,282, failed | 606, 381, 354, 166, 1,551 |
| 2; 6,000 | 180, 204, 219, 313 | 212, 172, 207, 282 | 26, 31, 33, 237 | 35, 30, 36, 122 | 66, 93, 82, 14,836 | 96, 57, 92, 14,885 |
| 2; 7,500 | 157, 181, 180, 367 | 145, 181, 178, 292 | 29, 54, 66, 11,264 | 29, 49, 118, 411 | 130, 446, 599, failed | 72, 205, 8,667, 20,087 |

The median pair saves 5% of the CPU time, and costs about 2 ms at the median. **The p99 shows no gain through this noise.** These runs lack the virtual network, where the saving should be larger, and the rule was kept for
that reason. Any process counts as load, so a local cluster beside a build also gets the longer interval.

## What gained nothing

| Attempt | Result |
|---|---|
| Raising only `log.max_batch_interval_us` to 16 ms | The same number of batches under overload. The estimate of the round trip follows its fastest samples. |
| A time slice of 0.3 ms for the relay thread, so that it preempts calls | Six owners on saturated cores: a p50 of 30.6 ms against 29.9, and 15% more CPU time on that thread, since fewer appends share a sync. |
| zstd level −1 | Offline, on batches of 15 and 46 KB: 15 to 24% less time, which is 0.4% of a hold, for 5% more bytes. Bytes to relays are most of a fleet's bill. |
| Direct I/O, with the frame and its mirror in one `io_submit` | In a C program, 157 µs against 201 for buffered writes, and 182 with small folios. It needs aligned frames and a fallback. Not built. |

## Not built

- **The link's stream for large batches** would send 20% fewer bytes (0.31 of the input against 0.39), and five relays would decompress them. A minimum match of 4 bytes would send 3% fewer. Both are for T8.
- **Batches on a common clock.** A relay would then get its five logs' appends together, and share wake-ups and syncs among them. That needs equal intervals, and clocks that agree within a millisecond.
- **Fewer checkpoints.** Most of their work follows their input, which would be the same.
