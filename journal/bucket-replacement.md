# Replacing one of three buckets

A cluster that had lost a bucket tolerated no further fault until it was stopped, backed up and forked, which also changed its tokens.
[The manual](../docs/three-buckets.md#replace-a-bucket) has the command and rule Q6.

Let A and B stay, and D replace C. The quorums {A, C} and {B, D} do not intersect, so every process must stop counting C before any counts D.

## Options

| Option | Verdict |
|---|---|
| Restart every node so that it needs A and B, copy, and restart again with D | This was modelled first, and not built. It is two rolling restarts, and needs proof that no earlier process runs, including a paused node and an operator's command. Nothing in the bucket gives that proof. |
| Rely on C being empty | Analysed. A process can hold a promise that C gave before its loss, with a ballot above all of A's and B's. With a later promise of A it adopts a value that B and D have replaced. It also cannot move a healthy bucket. |
| Wait until every process must have read the new markers | Analysed. It would add an assumption about time to a layer that has none. |
| **Generations in the markers and ballots of A and B** | Chosen. A and B refuse earlier processes themselves, so no process has to stop or even be known. |

A round with a ballot of the new generation protects each manifest that has a cell. For one that has none, Q5 already reads the marker after the answer.
D needs no manifest: with its marker it is like a bucket that returns from an outage.

| Detail | Reason |
|---|---|
| D has a directory of its own | At C's location, a late put to C would create a cell in D, and a late deletion would remove a copy. |
| D has a pending marker first | The final marker is conditional on it, so a command that was paused cannot give a vote to a bucket that was emptied since. A rerun finds its directory there. |
| A generation is reserved on A and B before it is published | Otherwise a replacement of C that has reached only A, and a later replacement of A, could use the same generation. |
| Objects with one copy go to D, not to the other survivor | The third bucket would otherwise receive the whole archive, and the nearest none of it. |
| The identity's location is the set's id | It was the first bucket's name. After a move of that bucket, `cluster backup` would have taken the cluster for a copy, and gone on without the hosts' confirmation. |

## An upload that arrives late

A put to A can pass its check of the marker, arrive after the command's listing, and count together with C.

| Option | Failover at a round trip of 8 s | Verdict |
|---|---|---|
| Read the marker after the put (1bdec9c3) | 60.0 s instead of 43.6 s | Reverted. It failed `failover_takes_under_six_round_trips_of_three_slow_buckets`. |
| Store every upload three times | Not built | A put still succeeds with two. |
| **Let the manifest's round order the upload** | 44.5 s, with [reservations](claim-reservations.md) | Chosen. |

Only a manifest makes an upload matter. A round of the old generation precedes the command's last round, so the command lists the uploads only after that. A process that enters the new
generation first repeats the uploads that no read of the markers has followed. Those reads run in the background: two more GETs for each upload, and its bytes stay in memory for one more round trip.

`UploadModel` has no counterexample in 23,235 states, and one for each of three flaws. The guess that the seeded test would catch the two new mutations was wrong: 200 seeds caught neither, since
a process learns the new generation within a round trip. A scripted schedule catches both.

## Checks

The table is of 1bdec9c3. The present version passes 150 further seeds of `--three-buckets` with 37 replacements, a site's loss during a replacement in the fleet simulation,
and two replacements under load on a local cluster. [The conversion](bucket-conversion.md) has its run on MinIO.

| Check | Result |
|---|---|
| Model, earlier processes never stop | No counterexample in 0.6 million states (2 attempts) and 11.6 million (3 attempts, atomic promises). Each of 3 new mutations has one. It has one replacement, and omits the reservation and immutable objects. |
| Seeded test: two successive replacements, two competing and interrupted commands for each | 200 seeds pass. Its 5 mutations are caught at the seeds 0, 0, 1, 3 and 67. Both commands replace the same index, so the reservation is argued, not tested by a mutation. |
| Simulation, `--three-buckets` | 400 seeds with 203 wiped buckets and 98 completed replacements have no violation. |
| Three MinIO servers, 7 nodes, a development build, load average 80 to 90 on 32 cores | Two replacements of about 500 manifests took 3.2 s and 4.8 s, while one client's 1,476 calls all returned the right value. The slowest took 0.03 s in the first and 1.8 s in the second. That call was not diagnosed; a node had been restarted just before. |

## A slow failover with an emptied bucket

One failover on MinIO had taken 2.25 s, and the guess was that the emptied bucket delays requests. In the simulation it does not: the median is 1.0 s with or without it,
and the slowest 1.3 s against 1.2 s. Nine failovers on MinIO, at a load average of 94 to 115, took 0.7 to 1.8 s, and one in another run took 2.1 s. In the nine, the log was closed
0.6 to 0.7 s after the owner stopped, and the rest followed the number of its partitions:

| Partitions | 11 | 13 | 24 | 37 | 39 | 47 | 49 | 51 | 52 |
|---|---|---|---|---|---|---|---|---|---|
| Claims, in seconds | 0.14 | 0.13 | 0.47 | 0.53 | 0.84 | 0.83 | 1.29 | 0.85 | 1.15 |

So the likely limit is the request rate of MinIO on a saturated machine. That version also needs a read of the marker after each answer. It was not confirmed on an idle machine.
