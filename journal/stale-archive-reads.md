# Reading the archive during garbage collection

Two restores reported damage on a sound archive. To reproduce it, a test in virtual time runs listings, verifications, whole exports and
restores of earlier commits while the owner commits, moves and splits, with every kind of maintenance due within seconds
(`crates/archive/tests/archive/concurrent_reads.rs`). With retentions of 0 s, 4 s and one day, 37 of 2,432 reads failed wrongly.

The first guess, that only a short retention was affected, was wrong: 10 of the 37 had a retention of one day.

| Error | Cause |
|---|---|
| A layer does not exist | A restore fixed the layers of the current checkpoint, which need not be a restore point, and a compaction replaced them. The retry for a missing object did not apply, because the page source had already converted the error to `Corrupt`. Pages that are read on demand had no retry at all. |
| The commit after sequence N is missing | Pruned segments are found by listing, so their deletion shows as a gap and not as a missing object. |
| The pages do not match the checksum | `export-all` read a large database as its owner does, from whatever layers are current. That is right only for the owner, which has cached every page that it changed. |
| The epoch has ended; the partition was split | Readers other than the owner could not follow a move or a split. |

The common cause is that each reader had its own idea of which errors a stale manifest can cause: there were four retry loops.

| Option | Result |
|---|---|
| Delay deletions by a grace period | It bounds the length of a read by a clock, and keeps deleted data longer. Not built. |
| Readers register what they use | The `pindb archive` commands would have to write to the bucket, and a dead reader would need a lease. Not built. |
| Accept damage only if the manifests did not change | On a busy partition they always change, so real damage would be reported as an outage. Not built. |
| **Accept damage only if attempts from new manifests repeat the same error** | Manifests never return to a removed object, so a race does not repeat. Real damage costs three reads in place of one. |

All readers now share that rule. A large database whose layers disappear is located again by its sequence, from an earlier restore point.
The same test then has no wrong failure. `export-all` now reads one group of 4 MiB at a time per partition, where it read up to four; it
still reads 16 partitions at once.

On a local cluster of five nodes, with a retention of 3 s and a garbage collection each second, four clients forked recent commits of a
small and a 10 MB entity for 60 s, once with each version:

| Version | Correct | Outside the retention window | Reported as damage |
|---|---|---|---|
| 0.2.0 | 391 | 13 | 8 |
| With the shared rule | 399 | 8 | 0 |

## Truncated objects

A ranged read that starts after an object's end gets 416, which the `object_store` crate reports as a generic error, like an outage. The
earlier test cut only one byte, so every range still started inside the object. After a ranged read has failed, a HEAD request now
compares the object's size with the range. That avoids parsing the error's text, which differs between stores.
