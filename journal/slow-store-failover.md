# A failover on a slow object store

A failover makes ten requests one after another, by a reading of the code: read the log manifest, upload the tail, put a replica, close the log, read the
partition manifest, read its epoch record, put a replica, claim, read the epoch record again, and put it. The target is three. **The attempt below reached five, and is
not in the product.** It is commit 1af19214. Commit 291337ea, a limit of 100 repeated warnings a second, was removed with it, because its test had not run.

| Slowest write after a crash, one run each on a loaded machine | Store at 40 ms | Store at 2 s |
|---|---|---|
| 0.4.0 | 0.7 s | 23.9 s |
| The attempt, development profile | 0.5 s | 13.5 s |

- A guard keeps prepared manifests and plans from expiring while a failover is pending.
- A *reservation* is an unparseable object among the replicas of the next version, stored during the previous round trip. The repair of 0.4.0 also refuses
  to run while one exists, so a put need not wait for its replica. It costs one PUT and one batched delete for each close and claim.
- Rejected: a replica beside the put without a reservation. A crash between the two lets a node repair to an earlier version.

The gain of each change alone was not measured. In the simulation, a crash took 10.3 s at a latency of 2 s, and 20.3 s at 4 s. A silent death took 31.5 s at 4 s,
because one claim took 20 s and its siblings 8 s. The cause is not traced; a stale prepared manifest may have made its put lose.

Two round trips remain above the target. The first read of the log manifest could overlap the upload, which needs a change of the failure detector. The epoch
record is stored before the partition is served, because it detects a rolled-back manifest. The reservation has not run beside a node of 0.4.0 or on three buckets.
