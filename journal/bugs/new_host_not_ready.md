# One host of a new cluster was not ready within 120 s

- **Found by:** the model that measured the [return after faults](../return-after-faults.md), once, on a build from before 0.3.0.
- **Symptom:** The host did not become ready. It did not recur in about 35 further clusters there.
- **Cause:** Not established.
- **Fix:** None. It did not recur in 502 cold starts.
- **Test:** Every test with a cluster starts one cold.

`pindb dev --nodes 9 --site-rtt-ms 10`, with 3 or 9 sites, was started on an empty directory in a loop, and every node's `/readyz` was polled. Both
loops were pinned to the same two cores of a machine with a load average of 100 to 400. Faults of a real network, such as a late DNS entry, were not covered.

| Build | Cold starts | Slowest, until all nine were ready |
|---|---|---|
| 0.3.0 | 280 | 9.7 s |
| ff88c36 | 222 | 10.0 s |
