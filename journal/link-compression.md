# Compressing small batches against earlier ones

## Problem

A hold sent 1,660 B to its five relays at peak and 2,210 B at 208/s, where a batch has one hold and hardly compresses. T8 asks for 750 B.
The benchmark's flights shared their hold ids, which flattered every method with context. Each now has its own, with the 26 digits of a ULID.

The plan was a zstd dictionary, recorded in the log's manifest.

## Options

Bytes per hold to five relays, from a relay's files, recompressed offline with [short checksums](short-page-checksums.md) and [merged records](merged-records.md).
Peak has 6.1 holds per batch, and 208/s has 1.2.

| Context | Peak | 208/s | Cost |
|---|---|---|---|
| None | 1,044 | 1,870 | |
| A trained dictionary of 16 KiB in the object store | 818 | 736 | One damaged object makes a tail unreadable although five relays hold it. A recovery reads it first. It needs training, garbage collection and erasure. |
| A stream that relays store as it is | 750 | 763 | Segments must end where a stream does. After the loss of its quorum a writer could then not archive its last confirmed batches, which an ensemble change waits for. |
| **A stream that relays decode before they store a batch** | 750 | 763 | Five relays decompress, and store 389 B per hold instead of 323 at peak, and 532 instead of 443 at 208/s. |

Only the last was built. No stored byte depends on a stream, so R1 to R12, recoveries, backups and erasure are as they were. A relay that has missed a block reports a gap, as it does for a lost
batch. A 32-bit checksum of the payload keeps it from acknowledging anything else. The simulation catches the mutation `TrustLinkBlocks`.

| Stream | Peak, 10 holds per batch | 208/s | Compression per hold at 208/s |
|---|---|---|---|
| **Level 1, window of 512 KiB** | 782 | 768 | 8 to 13 µs |
| Level 1, 128 KiB | 803 | 771 | 8 to 10 µs |
| Level −1 | 798 | 768 | 3 to 8 µs |
| Level 6 | 775 | 714 | 17 to 25 µs, before the batch can leave |

## Each change alone

| Bytes per write | Before | Short checksums, compact headers | Stream | Merged records | All |
|---|---|---|---|---|---|
| Holds at peak, offline | 1,690 | 1,363 | 1,272 | 1,160 | 750 |
| Holds at 208/s | 2,295 | 1,958 | 1,004 | 2,304 | 777 |
| A ledger, 200 entities at 370/s | 1,314 | 1,094 | 867 | 1,315 | 695 |
| A ledger, one entity at 2,200/s | 825 | 730 | 741 | 744 | 596 |
| Rows of 4 KB, 200 entities at 340/s | 10,550 | 10,193 | Not used | 10,546 | 10,171 |
| Rows of 4 KB, one entity at 1,100/s | 9,993 | 9,700 | Not used | 9,779 | 9,517 |

All but the first row ran on six local nodes, with `log.max_batch_interval_us=1700`, on a machine whose load average was 50 to 170. They include group commit, as do the next tables.

| Three simultaneous pairs | CPU per write before, µs | After |
|---|---|---|
| Peak (1,251 to 1,312 B before, 833 to 916 B after) | 302, 307, 261 | 304, 312, 273 |
| A ledger, 200 entities | 1,964, 1,917, 1,845 | 1,987, 1,980, 1,859 |
| A ledger, one entity | 362, 397, 368 | 379, 397, 386 |
| Rows of 4 KB, 200 entities | 2,182, 2,312, 2,210 | 2,166, 2,289, 2,201 |
| Rows of 4 KB, one entity | 773, 849, 844 | 811, 853, 918 |

So it is not free: up to 5% for small commits, and up to 9% in one pair with large ones. Replayed batches cost 3 to 8 µs more per hold over all nodes, and at 208/s with warm caches 3 µs less.
One run at 208/s had a p50 of 14.7 ms before and 14.8 ms after. The machine was too busy to compare latencies at peak.

| 25 minutes, 30,000 unpadded flights | To relays | Uploaded | PUTs per 1,000 writes |
|---|---|---|---|
| Peak | 831 B | 391 B | 0.47 |
| 208/s | 803 B | 638 B | 2.15 |

T8's 750 B are missed by 11% and 7%. These runs preceded the limit of 2 KiB per commit.

## Wrong guesses

- **"Decoding is negligible."** For holds it is 1 to 4 µs per relay. Streamed rows of 4 KB sent 26% fewer bytes, but cost 10 to 13% more CPU time, probably in cache misses in the window. A batch with over 2 KiB
  per commit is therefore compressed by itself. So is one above 16 KiB, which spares the relays at saturation.
- **"Columns compress better."** Separate runs of headers, range offsets and data changed the result by about 1%. Only moving the checksums to the end helped: 858 B became 776 B.
- **"Compact headers matter."** Varint page headers and a smaller entry header gain under 3% in a stream, which already removes what repeats.
- **"Fewer bytes cannot raise uploads."** A segment of 4 MiB is exempt from merging, and by calculation those at peak would have fallen below that and been uploaded three times. 4,096 commits now exempt one too.

## What remains

About 60 of a hold's 150 B are random: its key and fingerprint, id, name and checksums. Page splits are 54 B of the 750 at peak. Each append also names five boot ids, about 48 B that
`pindb_log_sent_bytes_total` does not count, of which its recipient needs one. At 208/s, the merges of segments upload a commit up to three times in order to save PUTs.
