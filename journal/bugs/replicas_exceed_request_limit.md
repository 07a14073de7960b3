# Manifest replicas exceeded the request limit during an overload

- **Found by:** the model that wrote the replicas, by enabling them in the fleet simulation.
- **Symptom:** During an overload of all nodes, each sent 17.1 to 21.8 object store requests per second; the limit is 20.
- **Cause:** Replicas and progress records added requests to a rate that was already near the limit. Per node and second, a run of 19.1 had:

  | Requests | Before | After |
  |---|---|---|
  | GETs of log manifests | 3.75 | 3.32 |
  | GETs of progress records | 2.35 | 1.15 |
  | GETs of partition manifests and epoch records | 2.70 | 1.96 |
  | PUTs of partition manifests, their replicas and records | 1.74 | 1.49 |
  | PUTs of log manifests, their replicas and records | 2.05 | 2.16 |
  | GETs of segments | 3.35 | 3.20 |

  A node could also fail to notice the overload. It subtracted the longest round trip to a site, which a new coordinator measures during the overload.
- **Fix:** That round trip counts for at most 350 ms. A log's writer keeps its progress record in memory for 30 s. In an overload:
  - Polls of an open log's manifest are 3 s apart, and read its record every 30 s. The record is still read before the log is closed.
  - Replicas of earlier versions are deleted every 10 s. That of a lost put, which prevents a repair, is still deleted after 900 ms.
  - The sweep gives other hosts' claims 3 s longer, so that fewer claims compete.

  15 runs of the test, with three seeds each, then had 13.5 to 17.4 requests, with a mean of 15.9.
- **Tried:** Collecting deletes for 900 ms left 6 of 18 runs over the limit. The changes to polls, records and deletes alone gave 15.8 to 18.8. Suspending the
  standbys' downloads too gave 14.2 to 15.9, but that only postpones requests, and would slow the failovers of an overload.
- **Cost:** In an overload, each repeated poll can delay a failover by 3 s, and so can the sweep. A process that exits leaves up to 11 s of obsolete replicas
  until a later cleanup.
- **Test:** `cluster_recovers_after_an_overload_of_all_nodes`, which like every fleet test runs with replicas;
  `an_overloaded_node_polls_less_often_but_closes_no_log_that_was_rolled_back`; `an_overload_delays_the_deletion_of_earlier_replicas_but_no_repair`.
