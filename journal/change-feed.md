# The change feed

## Problem

Nothing could be asked across entities. Finding one passenger's holds took 20,000 requests, and the daily revenue took an export of
every file. Segments already hold every commit for the retention window, so the feed reads those, and owners do no work for it.

## Where events are stored

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| An outbox table | Each event changes a page or more, must be deleted later, and can be read only by restoring the database. |
| A new field of log entries and of the archive's pieces | New versions of two formats, and a byte in every commit. |
| A suffix of the page deltas | Deltas have no trailer, so a last fragment cannot show whether it has events. |
| **A prefix of the page deltas** | Chosen. It takes 4 bytes and the JSON, and nothing without events. Only the iterator over deltas changed. |

The prefix has two costs. A commit with events copies its deltas once. And a commit counts at its last fragment, but has its events in the
first ones, which can be in earlier segments. The feed then searches the log backwards, so the cursor needs no state for open commits.

An emit of a 45-byte array took 2.0, 2.3 and 2.2 µs, as the difference between calls with and without 20,000 emits, replication included.
That is with warm caches. The example emits arrays, since an object's keys would add about 35 bytes to each hold.

While a cluster has a node of version 0.2, `ctx.emit` is undefined. The first draft threw an error there, which would have failed every hold
of the example on the upgraded nodes during a rolling upgrade, while the old nodes ran it.

## What a cursor holds

- A time would have a constant size. But an idle log uploads nothing, so no reader can tell that all commits before a time are archived.
- One position for each log reads each segment once. But a partition moves between logs, so consumers that divide the logs would have to
  hand it over to keep an entity's order.
- **One position for each partition** (epoch and batch) was chosen. A manifest lists the partition's log ranges in order, and the children of
  a split inherit the ranges and the position. Consumers divide the hash space, which no move changes. The price is that each of many
  shards reads the manifest and the directories of most logs.

A page can end inside a section of 16 MiB. The position then has the block's offset, which a merge preserves. The next page finishes that
section, visits all other partitions, and only then returns. So a hot partition starves no other, and few positions have an offset.

Pruned segments are found by listing, among uploads that were never recorded. Garbage collection may keep such an upload instead of
the segments that it contains. Pieces have no batch index, so the feed then repeats a section. That is its only source of duplicates.

Batches that no segment holds are skipped only if a manifest, read after the listing, shows that the partition's retention began before them,
and no earlier segment of the log is still needed. Otherwise the cursor has expired, or the archive is damaged. That missed the loss of a
log's oldest segments, which [a later check](correctness-review.md) detects from the checkpoints.

## A wrong guess: outdated routes only delay

At first a visit read no partition manifest while the node's route had the cursor's epoch. That saves 76,800 requests in each poll of a large fleet.
Seed 49 of the randomized test kept the route of a split parent, whose log stayed open. The consumer got empty pages until its cursor expired. A node that
reaches the bucket but not its peers would do the same. Each position now records the period, of at most two minutes, in which its manifest was read.

## Throughput

The backlog was 1,087,521 holds from `pindb bench saturation` and `cold-saturation`, on a machine with a load average of 20 to 40, and with an
object store latency of 40 ms (p99 200 ms). `pindb changes` took 8.3, 8.2 and 7.9 s, with about 1,300 GETs and 540 MB in each run. That is 500 bytes
for each event, nearly all of them page deltas. TypeScript reached 87,000 to 100,000 events/s, and Python 41,000 to 56,000.

A page is a chain of requests (manifests, directories, blocks), and the next page needs its cursor. That is why pages default to 100,000 changes.
The cursor carries the last page's bytes for each change, so a page fetches about what it delivers. Two further steps were not tried: a cursor in a response
header, so that a client requests the next page before it parses this one, and separate blocks for events, which would cost the owners CPU time.
