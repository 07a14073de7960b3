# The example's views, and the clients' stale reads

## Problem

The example's search called a flight and a fare bucket for each fare, and each call waited for a quorum. With sites 80 ms apart it took 350 to 430 ms. A passenger's seats could be found only by a
program that followed the change feed.

## Views

`Route` now holds the free seats and fares, and `Passenger` a passenger's seats. Flights and fare buckets send both with `ctx.send`. The difficulty is the hold: it changes the free seats, but it is also the
benchmark's call, on flights that no route lists.

| How a hold learns that it has views | Cost without views | Verdict |
|---|---|---|
| It does not: the view counts unsold seats | None | The search would offer flights whose seats are all held. |
| A `SELECT` on the routes, or a key-value read | A fifth statement | Rejected without a measurement |
| `UPDATE … RETURNING has_views` | SQLite buffers the row in a temporary table | The same |
| `UPDATE … WHERE id = 1 AND NOT has_views`, and a second update if that changed no row | One comparison | Chosen |

Three alternating pairs of `pindb bench saturation` gave the owner's CPU time per hold as 60, 55 and 68 µs before, and 55, 54 and 65 µs after, with equal log bytes. That was a build at optimization
level 1 on an overloaded machine, so it shows only that there is no large difference.

With 30 offers, sites 80 ms apart and holds running, the search from the TypeScript client had a median of 0.5 to 0.7 ms and a p99 of 1.9 to 4.1 ms in each of five sites (500 searches each, on the same machine).
The linearizable read of the same view took 83 to 85 ms.

Holds still expire by the flight's one alarm, which is set to the earliest expiry and so polls nothing. A delayed message for each hold would add a row to every hold's commit.

A migration cannot send, so a route of 0.4.0 has no view until its flights are scheduled again. Its search fails with that advice, since a join would silently have left those fares out.

**A wrong guess:** that `pindb dev` could deploy this example on 0.4.0's data. It deployed a second before the nodes had raised the cluster's version, and `ctx.send` was refused. It now waits for that.

## Clients

- **The bound belongs to a handle,** as it does for a stub. A field in Rust's `RequestOptions` would have broken programs that list all its fields, and `read` takes no options.
- **A stale read has a route like any other,** whose "owner" is the site's host for the entity's hash and whose "standby" is the next one. Copies, silence and retries thus needed no new code. Its replies repair no route.
- **The sequence cache has two generations** of 32,768 entities, so a call costs one map insertion and no list update.
- **A wrong guess:** the first API put another process's sequence into that cache. A client drops a cached sequence that the cluster lacks, so `--min-sequence 999` on an entity with two commits succeeded.
  The caller's minimum is now a part of the handle, and is never dropped.
