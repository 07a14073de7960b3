# Log bytes per hold: splitting leaves

## Problem

A hold on the hot flight logged 1,028 bytes of deltas, which go through TLS to five relays and to the archive. The median was only
473, so more than half of all bytes came from a few large commits.

We had blamed defragmentation within a page. The main cause is another. When a leaf overflows, SQLite redistributes three siblings and
adds a page only once all three are full. The free space that each round leaves shrinks geometrically, so the three pages are rewritten
many times for each new page. A local file hardly notices that, because it writes whole pages anyway.

## Options

| Option | Result |
|---|---|
| A delta operation that copies from the old page | Not built. Such deltas can be merged without the base page, but applying one twice is no longer harmless, and a paged restore does apply commits that a layer already holds. Cells also move *between* pages, and a page must be restorable by itself. |
| A compact format: varint headers, runs of zeros and references within a commit | Not built. We estimated 130 bytes, all of which a general compressor finds too. |
| An append-only idempotency store | At most 46 bytes; see [the cost of a call](call-cost.md#an-append-only-idempotency-store). |
| **Patch SQLite to split the leaf alone (kept)** | 1,028 to 589 bytes, and 7.6 to 7.2 pages. No format changes, so it also works during a rolling upgrade. |

One b-tree at a time, with 12,000 commits of one row and 26-byte keys. Each cell has the bytes of deltas, and then of the file, per row.

| Workload | SQLite | Split in the middle | Also at the end for the tree's last key (kept) |
|---|---|---|---|
| Rows grow in key order | 394, 40 | 159, 60 | 159, 60 |
| Rows grow in random order | 895, 40 | 176, 40 | 176, 40 |
| Index, ascending keys | 158, 41 | 129, 70 | 62, 36 |
| Index, random keys | 419, 40 | 191, 47 | 191, 47 |
| Index, ascending times | 103, 17 | 69, 30 | 41, 16 |

Random keys, which the benchmark does not have, gain more than ascending ones. The price is the file's size. The middle column also shows
the worst case that remains: a run of ascending keys in the middle of an index leaves its pages half full. Deletions and interior pages
still use SQLite's algorithm. A flight of 180 seats with ten holds has no split, and logs 457 bytes per hold as before.

The patch selects cases that `balance_nonroot` already handles. With SQLite's own assertions compiled in, 162,000 random statements
(pages of 512 and 4,096 bytes, overflow rows, auto-vacuum and rollbacks) passed every `integrity_check`, and gave the same rows as the
unpatched library. The build now compiles `sqlite3.c` twice.

## What is left

The goal of 400 bytes is missed before compression. About 100 bytes are page headers with their checksums, and the hold's id occurs four
times. These are the deltas of 40,000 holds without events, compressed offline in groups, in bytes per hold:

| Holds per group | Before: lz4 | zstd, level 1 | After: lz4 | zstd, level 1 |
|---|---|---|---|---|
| 1 | 707 | 623 | 461 | 446 |
| 3 | 577 | 483 | 359 | 323 |
| 6 | 520 | 428 | 329 | 283 |
| 1,000 | 401 | 289 | 298 | 230 |
