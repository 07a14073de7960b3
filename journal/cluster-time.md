# Cluster time

## Problem

An owner whose clock was 25 hours behind stored an idempotency key. Its successor expired the key seconds later, and applied the
retry a second time. Reading every use of the wall clock showed more faults of the kind:

- A commit time was the maximum of the clock and the previous commit time. One commit from a clock that was years ahead gave
  every later commit that time, and each restore by time then returned the state before it.
- A clock that was ahead expired keys and restore points at once, and ran alarms early. One that was behind made a successor
  drop all earlier restore points.
- 128 keys with times in the future stopped an entity's expiry for good. A layer with such a time kept deleted entities in the bucket.
- `new Date()` and SQL's `'now'` read the system clock directly, so no fault test could reach them.

## Options

Only the last was built, so the others have no measurements.

| Option | Judgement |
|---|---|
| A rule for each use | It cannot help times that application code computes and stores, such as the end of a seat hold. |
| A node with a wrong clock exits | Writes between the jump and its detection still get the wrong time, and capacity is lost. |
| The object store's clock | It has a resolution of one second, and is again one clock. |
| Times in the relays' heartbeats | It changes the checked log protocol, and nodes without a log have no heartbeats. |
| The median of six peers and the node, on the monotonic clock | Chosen. A jump has no effect even before it is detected. |

`ClusterClock` is an `Environment`, so no caller changed. Reading it costs one `clock_gettime` and one atomic load, as before.

Details that matter:

- Peers report their own wall clock, not their cluster time. Otherwise errors feed back, and the cluster drifts away from NTP.
- A sample is an interval as wide as its round trip. Time steps only when it leaves the median interval, so a healthy node never steps.
- An idempotency key's `time` is now a REAL, which marks it as cluster time for 4 more bytes. Version 0.2.0 reads and expires such
  rows unchanged, so partitions can move both ways during an upgrade. A new column would have broken its inserts, and with
  milliseconds it would never have expired the rows. Giving old rows a new time when expiry meets them was rejected: every 128 rows would
  wait a whole lifetime.
- A search by time scans 32 segments past its target and compares with later checkpoints, to notice falling times. An error that is
  longer than the former and shorter than the distance to the latter goes unnoticed. A full scan would read a day's segments.

## Checks

Besides the tests, a six-node cluster of version 0.2.0 had one clock 25 hours behind and one three years ahead, and was upgraded node by
node. The first upgraded node, with the wrong clock, did not synchronize until a second was upgraded. The key that it had stored before
survived 300 later keyed writes. A fork to the time of the commit from the future was refused, and one to a later time was exact.
