# Erasing deleted rows

## Problem

After `DELETE` or `deleteAll()`, an export still held the text of the deleted rows, in free pages and freeblocks. So did the bucket,
without a time limit. Stored results of keyed calls quoted the rows too.

## Options

Bytes of page deltas per commit, in the storage crate alone, without idempotency rows. A hold is the three statements of
`seat_hold_cost`, averaged over 20,000. A release deletes a hold's two rows, in scattered order. The table of 1 GB has a million random
rows of 1,000 bytes. Times are from a debug build on a busy machine, in three alternating runs for the first and last lines.

| `secure_delete` | Hold | Release | Delete a row of 1,000 bytes | Drop 1 GB |
|---|---|---|---|---|
| `OFF` | 305 | 584 | 32 | 1.0 MB in 0.58 to 0.70 s |
| `FAST` | 358 | 704 | 1,040 | 1.0 MB in 0.60 s |
| `ON` | 358 | 757 | not reached | refused: over the commit limit of 128 MiB |
| `ON`, with zeroed pages logged without a base (chosen) | 358 | 704 | 1,040 | 4.5 MB in 1.55 to 1.64 s |

With its idempotency row, a hold over HTTP takes 486 bytes, against 427 in version 0.2.0 (4,000 holds on one entity of a local cluster).

- `FAST` leaves freed pages as they are, so it erases almost nothing of a large deletion, at the same cost per hold.
- Plain `ON` logs each freed page as up to 4,096 zeros, which made large deletions fail. The delta format already had entries that
  apply to an all-zero page, of 14 bytes, so version 0.2.0 reads the new commits.
- The guess that a hold would cost nothing was wrong, though it deletes no row. SQLite also zeroes the space of cells that it moves.
  A range type for runs of zeros would recover most of that, but needs a new version of the delta format.
- Erasing only in exports would cost no log bytes, but would leave the rows in the bucket for good.

## Exports

`secure_delete` does not cover files that were written without it, copies of cells that a rebalance leaves in the unallocated part of a
page, or live records that quote deleted rows. So an export is cleaned as well.

- `VACUUM` on a copy was rejected: it may change rowids, and delays the first byte by the time to rebuild the file.
- The export instead parses each page as it streams, and zeroes what no cell uses. Only a cell says how much of its last overflow page is
  used, so the scan reads ahead until it has found that cell. Fragments of up to three bytes between cells are left. A debug build
  exported a cached database of 103 MB in 0.15 to 0.17 s.
- FTS5's `secure-delete` option was rejected: it changes the index's format, does not remove terms that are already stale, and FTS4
  lacks it. A database with virtual tables or `sqlite_stat4` is copied and purged by SQL first.
- An import drops all idempotency keys, so an export needs no stored results, and they are zeroed in place.

## `deleteAll()` and the bucket

`deleteAll()` keeps each key with a new status and no body. Version 0.2.0 answers any unknown status with `call_interrupted`, and cannot
forward a new error code, so that code is used.

Old layers used to be rewritten only after an entity's deletion or when they were outweighed. Now any change leads to a full compaction
within a retention window. Tying that to the window alone made a partition with a short window rewrite itself at every checkpoint, which
a test of the archive noticed. Hence the minimum of 16 checkpoint ages.
