# Erasing the remnants of deleted rows in the background

## Problem

Version 0.4.0 erased full-text terms inside the deleting commit: in place, or by merging the whole index, against an estimate of what the
commit limit still allowed. Past that estimate it gave up silently, so a term in an FTS4 index above 1 MiB
[stayed for good](bugs/large_fts4_index_keeps_deleted_terms.md). The manual listed four more kinds of remnant. The promise is two retention
windows, so nothing had to happen in the commit.

## Options

| Option | Result |
|---|---|
| Erase in the commit (0.4.0) | No bound holds for every index. It took three patches and 270 lines of Rust. |
| Purge a copy, as an export does, and replace the database | Not built. A replacement blocks the entity, or loses the writes since the copy. It logs the whole database for one term. |
| SQLite's own incremental merges | FTS5's skips a single segment. FTS3's merges one level, keeps the markers unless that is the highest, and creates a table `_stat`, which a user may have. Both bound a step by its output, which is empty after a bulk deletion. |
| One merge of all segments, in steps that are bounded by their input (chosen) | One patch. The file format is unchanged, so a node of 0.4.0 can take over in the middle. |

For the other remnants, the first plan was to flag every deletion and run the export's page eraser. Every entity deletes, if only its
idempotency rows, so all would have paid. It is cheaper not to create the remnant:

| Remnant | Now |
|---|---|
| Copies of rebalanced cells | The manual was wrong. With `secure_delete`, this version of SQLite zeroes them, which the property test confirms. |
| Rowids in interior pages | Patch 19 lowers the divider in the deletion. |
| Samples of `ANALYZE` | It takes none. Deleting them in a purge would have changed query plans at a random time, hours later. |
| Whatever an earlier version or an imported file has left | One full purge, which a second flag requests, so that an index's purge does not read the whole database. |

## Scheduling

The flags in the commit metadata are the only durable state. An owner starts a purge an eighth of the retention window after the first
deletion since the previous one. A new owner cannot know how old a flag is, so it waits only 1/1,024 of the window. The archive
compacts an eighth of a window earlier than before, which keeps the promised time, and costs one seventh more of those compactions.

- One purge for each window, just before the full compaction, would rewrite an index least often. But a busy partition is compacted by
  size, at no predictable time, and the compaction would have to wait for its slowest entity.
- A fixed phase for each entity needs no purge after a move, but misses its turn if the phase falls into a failover.
- In a mixed cluster no flag can be cleared. Waiting for the upgrade's end would have left deletions unerased for that long, so purges
  run there too: after each takeover, after each commit that needs one, and once more after the upgrade ([protocol-4](protocol-4.md)).

## Measurements

Debug builds, on a local cluster of four nodes, on a machine that other work kept busy. A row has 100 words of a Zipf distribution over
50,000. Each line is three alternating runs of 300 updates of one row, over HTTP.

| Update | Log bytes | Median, ms | 99th percentile, ms |
|---|---|---|---|
| FTS5, 20,000 rows, erasing in the commit | 158,505 | 13.1 to 19.9 | 27 to 45 |
| The same, now | 25,255 | 2.1 to 2.2 | 30 |
| FTS4, 1,000 rows, erasing in the commit | 431,513 | 10.9 to 11.0 | 13 to 17 |
| The same, now | 8,808 | 1.9 to 2.4 | 6 to 12 |

One purge each of 100,000 rows, beside a client that searches every 2 ms:

| Index | Time | Commits | Log bytes | Search before: median, 99th percentile, maximum | During the purge |
|---|---|---|---|---|---|
| FTS5, 31 MB | 12 s | 192 | 43 MB | 1.7, 5.1, 9.0 ms | 1.6, 8.4, 19 ms |
| FTS4, 34 MB | 17 s | 214 | 53 MB | 2.2, 9.6, 19 ms | 2.1, 22, 52 ms |

So the purge of that FTS5 index logs as much as 320 updates have saved. An index that is large and rarely changed now costs more than
before: up to eight rewrites a day. A hold of `seat_hold_cost hot` logs 354 bytes before and after, and took 43.9, 44.3 and 50.8 µs of CPU
before, against 43.4, 42.1 and 51.8 µs.

## What was wrong at first

- The sweep's budget counted written pages. SQLite leaves stale cell pointers in each page that it edits, so the application's writes
  used up the budget, and the property test's sweep never ended. Patch 19 now zeroes them, and the budget counts bytes.
- FTS3's `fts3SegmentIsMaxLevel` includes level 0 of the next prefix index in its range, so a purge beside writes refused to continue.
- FTS4's `automerge` works in proportion to the highest level. An output that stayed on level 1001 would have made it unbounded.
- The first cluster test killed one of four nodes, and serving needs four. The archive went on compacting, but a purge needs an owner that can commit.

## Mutations

The tests fail without each of these: the second visit of changed pages, the restart of an FTS5 merge that has no output, the order of
FTS3's segments, the lowered divider, the flags that were set during a purge, and a new owner's scan. Removing the check that keeps FTS3 from
promoting segments out of a purge went unnoticed by the random test, and now has a test of its own.

A cluster of 0.4.0 with a window of 16 s still had a deleted term of four FTS4 indexes after 40 s. Its nodes were then replaced one at a time,
and a second term was deleted halfway. Both had left the bucket 40 s after that deletion.

## Limits

Neither file format can hold a merge that has stopped inside a term, so a step takes all entries of one term. If those exceed the commit
limit, the purge fails and its lag rises. SQLite's own merges fail in the same way, in the application's commits. In a file from another
build, up to three bytes between two cells stay, as in an export.
