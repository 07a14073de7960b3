# The wide fleet and the object store's request limits

A simulated fleet of 2,400 hosts [did not start within 150 s](bugs/throttled_cold_start_is_slow.md) on a store that allowed 5,500 GETs a second. The plan was to spread
the objects' keys over more prefixes. That was not needed, because the model was wrong: it applied the limit to the whole bucket, and Amazon S3 documents it for each prefix.

| Option | Verdict |
|---|---|
| A hashed component in the paths of manifests and records | Not built. A running cluster cannot move a manifest without a second authority on ownership, so only new buckets would gain. Their names already begin with a hash, and S3 divides a prefix at any character. |
| Limits for each path up to its last slash, with today's keys | Chosen. It is stricter than a bucket that S3 has scaled, where `partitions/` is many prefixes. It is more lenient than a new bucket, which S3 scales gradually. |

One run of each size with `pindb-fleet-simulation`, after manifests had lost their replicas. That removal saves a PUT for each claim; its gain alone was not measured.

| Requests of 2,400 hosts: sent; refused | `partitions/` | `epochs/` | `cluster/` | `logs/` | `segments/` |
|---|---|---|---|---|---|
| Cold start, 28.2 s | 96,774; 0 | 188,946; 0 | 126,174; 16,654 | 9,084; 0 | 10,227; 0 |
| Loss of a site, served after 0.84 s | 5,965; 0 | 12,421; 0 | 1,134; 0 | 7,324; 0 | 64,550; 0 |
| Restart of all nodes, 33.2 s | 162,907; 0 | 796,986; 520,995 | 151,986; 35,615 | 98,787; 56,446 | 96,776; 0 |

The standbys' reads, which had exceeded the limit, go to `segments/`, which has a prefix for each log. A cold start is bounded by the pace of 3,000 claims a second.
A restart reads each epoch record about 2.5 times, which is the next limit.

With 120 hosts and a twentieth of each limit, the claims' pace is twenty times too high for the store. The cold start still took 31.9 s, and the restart 35.6 s.
No real S3 bucket was used, so the time that a new one needs to scale is unknown.

## Repeatable seeds

A scenario failed once in CI and never locally. Two things made a seed's result vary: the simulated nodes ran their blocking work on real threads, and hash maps and tokio take
seeds from the operating system. Replacing `getrandom` alone was the first guess, and still left a difference after 23 virtual seconds. The simulation now does both.

The figures of the [simulated fleet](../docs/internals/placement.md#simulated-fleet) are from a draft of e65ea1dd.
