# Returning to normal after a restart, a full disk or an outage

## A restart of all nodes under load

A starting node knows no placement group, and each waiting call read its group's manifest. The node's own registration queued behind
those reads. A node now reads one group's manifest at a time, and the other calls wait for the directory.

Nine local nodes on a busy machine were killed and restarted at peak, with 3,000 flights of 50 KB and an object store of 40 ms.

| Build | Slowest hot hold | Time until the hot p99 is below 100 ms |
|---|---|---|
| Version 0.2, one run | 10.5 s | 12 s |
| With this and the other changes of version 0.3, two runs | 5.5 and 4.0 s | 6 and 5 s |

In the second run, two hosts whose logs were examined had opened a log 1 s after their start, but some partitions had no owner for about
two more seconds. The cause was not found. The sweep also ignores which host has a partition in its disk cache.

In a large cluster, a host skipped reclaiming its partitions if at most 2,048 were still without an owner, which a host that started
late could find. It now tests the cluster's total number of partitions.

## A disk that has space again

While the spill files fail, the cache asks the runtime to drop databases. That state ended only if the eviction thread woke with nothing
to evict, which does not happen on a busy host. It now also ends after a second without a failed write.

## A reserve on relays

Relays filled 99.6% of their limit in an outage of the object store. An eighth of the capacity now gives no credit, but still takes
batches. The first version refused a light writer when other data filled the disk. We first blamed the size of the reserve. The cause
was that the free space was updated at each sync and the capacity only at each heartbeat, so the old reserve exceeded the new free space.

## A site that returns

Holds of 15 s had been reported when a cut-off site returned. Isolating three of nine local nodes for 15 s, at 1,300 holds a second, did
not reproduce that with either version: no hold took more than 1 s. Plain HTTP calls that are sent to an isolated node do wait until the
isolation ends or their deadline passes, which may be what was seen. Nothing was changed, and a real network partition was not tried.
