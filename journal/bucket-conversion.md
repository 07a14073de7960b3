# Converting a running cluster to three buckets

A move from one bucket to three needed a stop, a backup and a fork, which also changed the tokens.
[The manual](../docs/three-buckets.md#convert-a-cluster) has the procedure, and [the rules](../docs/internals/three-buckets.md#rules) have Q7.

Generations cannot refuse a process that is configured with one bucket, since it reads no marker. Such a process must also keep today's requests.

## Options

Only the last was built. The others were analysed.

| Option | Verdict |
|---|---|
| Treat a plain manifest as a cell with the lowest ballot, and restart the nodes twice | It was modelled, but needs proof that no earlier process runs. It also leaves the first bucket with a layout of its own for good. |
| Only fence each manifest, and let the store follow the fence | A manifest that does not exist yet has no fence, and an upload has no precondition. Both need a read after the response anyway. |
| Only read the identity after each response | It stops prepared processes. A paused process with the old configuration could still change an ensemble in the old location, unseen by a recovery. |
| Let each operation move its manifest on first use | There is no pause. But listings, deletions and reads of uploads each need both locations, and a read's round can store "absent" before the move. |
| **Read the identity after each response, fence each manifest, and wait** | Chosen. Each process uses exactly one location at a time. The price is a pause, which is like an outage of the bucket. |

| Detail | Reason |
|---|---|
| A fence is a marker that holds the last value | One conditional put both stops the writers and keeps the value, so any number of interrupted or paused commands move the same one. Every earlier release refuses its format version. |
| The identity's fence is the first bucket's marker | The set has three votes from the first moment of the pause, so the loss of the second or third bucket cannot prolong it. |
| The identity enters the set last | Its presence is the commit, and any two buckets show it. |
| The first node completes the move after 5 s, and the others from 15 s on | A killed command would otherwise leave the cluster without failovers. |
| A prepared node writes a probe to both new buckets | That shows its credentials and locations, which a field in its registration would not. |
| The identity names the target, and a node with one bucket reads it after registering | Otherwise such a node could register between the command's check and the fence. This is the only new request with one bucket: one GET for each start. |
| The target has the buckets' URLs | An operator chooses the id. With one id for two sets, two quorums need not intersect. |
| The originals of immutable objects are deleted | Garbage collection no longer sees them, so erased data would stay. |

## What a fence cannot stop

A process with the old configuration can create a manifest that never existed. The command therefore requires that each such process is superseded and has no open log, and it also fences the
absent manifests of settings. A new log needs a change of the fenced registration. One case is argued and not excluded: a superseded process that was paused between registering a log and
creating it. It cannot claim an existing partition, but could create those of a placement group that did not exist at the conversion.

A removed node with the old configuration that resumes after the conversion can answer a request for the change feed with 500 `internal` before it exits. Two independent runs saw one such answer each.

An object that is deleted after its copy reappears in the set, like a late put (R11), until garbage collection lists it again.
The pause includes three listings of all objects, so it grows with the archive. It was measured only on a small one.
An id that an abandoned target had must not be used again with other buckets. Only the latest target is recorded, so this is not checked.

Later fixes closed [the new group](bugs/paused_process_creates_group_after_conversion.md), [the 500](bugs/paused_node_answers_500_after_conversion.md) and [the reused id](bugs/known_reused_bucket_set_id_loses_write.md), and gave Q7 a model.

## Checks

The seeded test has four prepared processes that crash, one with the old configuration, one that tries to create a cluster in the set, a lister, and two competing commands that are killed or paused. In a third of the seeds a bucket is emptied after
the identity's fence. 200 seeds pass, and its four mutations are caught at the seeds 0, 0, 1 and 0. It covers the store. The check of the nodes has only the cluster test, which has no race with a registration.
Q7 has no model, and does not run in the simulation of whole clusters.

## What failed

An independent check found the first three in the first version, and a run on MinIO the last.

| Finding | Cause | Outcome |
|---|---|---|
| A node with an empty disk and without `converts_first_bucket` made the command delete the cluster's data. | It created a new identity in the incomplete set, which counted as the commit. | The markers reserve the identity for the conversion, and its cluster id must be the single bucket's. |
| After a refusal for a bucket that was not empty, no other target could be used. | The target was recorded first, and a node with another id could not start. | The buckets are checked first, and a converting node starts with any id. |
| After the loss of the command and the first node, no node completed the move. | An election needs the bucket, so that node still counted as running. | Every node takes over after a random delay. At a load average near 1,000, one run completed in 28 s, and another had 12 manifests left after 60 s. No test in the repository covers this. |
| A superseded node with the old configuration woke and never exited. | Its registration was a fence. | It takes that for its supersession. |

## Three MinIO servers

Seven nodes of a development build and three servers of MinIO RELEASE.2025-01-20 shared 32 cores with other work, at a load average of 50 to 100. The build preceded the fixes above.
Eight clients made about 350 calls a second to 200 entities in 224 partitions. The cluster was created by 0.4.0 and upgraded. All 179,350 calls returned the right value.

| Step | Duration | Slowest call | PUTs | GETs |
|---|---|---|---|---|
| Conversion: 563 manifests, 51 MiB | 17.1 s, with a pause of 13.2 s | 0.07 s | 6,388 | 10,930 |
| Replacement of the emptied first bucket: 601 manifests, 109 MiB | 3.5 s | 0.03 s | 2,783 | 6,601 |
| Then of the emptied second one: 142 MiB | 5.1 s | 0.03 s | 2,949 | 6,908 |

The requests include those of the nodes. With the third server then stopped, `archive verify`, a backup and its fork succeeded, and so did a start of all nodes after SIGKILL without `converts_first_bucket`.
Nodes and commands of 0.4.0 and 0.5.0 with the old configuration failed. `archive verify` of 0.4.0 reports the fences as damage.

| Buckets | Slowest call in each of three failovers, in seconds | The same at a load average of 170 to 400 |
|---|---|---|
| One | 0.43, 0.52, 0.45 | 1.38, 1.01, 0.88 |
| Three | 0.56, 0.82, 1.53 | 2.20, 2.18, 1.89 |
| The first hangs | 0.43, 1.37, 1.00 | 0.76, 1.80, 1.77 |
| The second is down | 1.18, 0.66, 0.31 | 4.99, 1.02, 2.21 |
| The first is emptied | 0.52, 0.74, 0.58 | 0.89, 3.34, 1.03 |

In a third run, at a load average of 600 to 1,100, the pause was 45 s, failovers on three buckets took up to 7.4 s, and the paused node exited when it woke. That run was stopped early.

| Requests a second, over 70 s of that run | PUTs | GETs |
|---|---|---|
| One bucket | 1.7 | 5.3 |
| Prepared nodes | 2.1 | 18.7 |
| Three buckets | 9.7 | 33.8 |

Windows of 20 s in the other runs were similar, except for one on three buckets with 142 PUTs and 355 GETs a second. That was not diagnosed; a round of checkpoints is the guess.
