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
| A node completes the move after 5 s | A killed command would otherwise leave the cluster without failovers. |
| A prepared node writes a probe to both new buckets | That shows its credentials and locations, which a field in its registration would not. |
| The identity names the target, and a node with one bucket reads it after registering | Otherwise such a node could register between the command's check and the fence. This is the only new request with one bucket: one GET for each start. |
| The target has the buckets' URLs | An operator chooses the id. With one id for two sets, two quorums need not intersect. |
| The originals of immutable objects are deleted | Garbage collection no longer sees them, so erased data would stay. |

## What a fence cannot stop

A process with the old configuration can create a manifest that never existed. The command therefore requires that each such process is superseded and has no open log, and it also fences the
absent manifests of settings. A new log needs a change of the fenced registration. One case is argued and not excluded: a superseded process that was paused between registering a log and
creating it. It cannot claim an existing partition, but could create those of a placement group that did not exist at the conversion.

An object that is deleted after its copy reappears in the set, like a late put (R11), until garbage collection lists it again.
The pause includes three listings of all objects, so it grows with the archive. It was measured only on a small one.

## Checks

The seeded test has four prepared processes that crash, one with the old configuration, a lister, and two competing commands that are killed or paused. In a third of the seeds a bucket is emptied after
the identity's fence. 200 seeds pass, and its four mutations are caught at the seeds 0, 2, 1 and 0. It covers the store. The check of the nodes has only the cluster test, which has no race with a registration.
Q7 has no model, and does not run in the simulation of whole clusters.
