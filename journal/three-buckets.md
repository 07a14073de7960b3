# Three buckets

A failover closes a log and claims its partitions in the object store, so during an outage of the store it lasted as long as the outage.
[The manual](../docs/three-buckets.md) has the rules and the current figures.

## Options

The first three were analysed, not built.

| Option | Verdict |
|---|---|
| Takeover by the relays alone | It is the fastest, but adds a second authority on ownership and changes eight rules. Nothing is trimmed or checkpointed meanwhile, so it does not last for hours. |
| Manifests in a consensus group on the nodes | It solves only ownership. Segments and layers would need a second store, with repair and draining. |
| Buckets on the nodes' machines | The model loses an acknowledged write with two of those machines and the owner. |
| **Paxos over the conditional puts of three buckets** | Chosen. No rule of the log changes, since R11 already allows late puts and unknown outcomes. |

`testing/model/src/buckets` checks 12 configurations of up to 13 million states, and finds a counterexample for each of 24 mutations. It also covers a rule Q6,
which converts a running cluster or replaces one bucket: restart every node so that it needs both of two buckets, run a round on every manifest, copy every
immutable object, and restart with the new three. [A replacement](bucket-replacement.md) needs no restart, and [the conversion](bucket-conversion.md) needs one. The model does not cover markers; the simulation and `crates/archive/tests/archive/three_buckets.rs` do.

## Contention

Rounds can preempt each other, whereas one of several conditional puts always wins. This was expected to be the main risk, and was not. A process runs one round per
manifest at a time, rejects a put without a round if a read shows another value, and backs off randomly. These measures were not measured apart.
With 120 hosts in the fleet simulation, a failover takes about 0.4 s longer. A cold start takes three times as long, and its median of 325 requests per second
and host is beyond the simulated buckets' request limits.

## Emptied and swapped buckets

The model assumes that a bucket which has lost data is never used again, so something has to detect that.

| Option | Verdict |
|---|---|
| Check a marker at start-up and periodically | Until the next check, an emptied bucket and a lagging one agree that a manifest is absent. |
| Read the marker after every answer | Safe, but doubles every round trip. |
| **Read it after each answer that an empty bucket could have given** | Chosen. A change of an existing manifest needs no read, since its cell carries the bucket's tag. |

That rests on S3's refusal of `If-Match` on a missing object. MinIO RELEASE.2025-01-20 applies such a put, so a writer's cached cell could have revived an emptied bucket's vote.
A set's creation therefore probes for this, and such a bucket gets the second option.

The marker is at the path of a single bucket's identity, with another format version. So a node that is configured with one of the three refuses it, even if that
bucket was down when the cluster's identity was written.

## What failed

| Finding | Cause | Outcome |
|---|---|---|
| `pindb chaos --scenario bucket-outage`: `archive verify` reported a missing segment. | The third bucket had missed its deletion. The listing included that bucket, and the read stopped at two absences. The simulation missed it, because one of its buckets was always failing. | A read asks the third bucket under the same condition as a listing. The simulation has healthy periods. |
| A resumed backup to three buckets left an object on one of them, and a fork would lose it with that bucket. | The rerun skipped every listed object, and a listing needs one copy. | A listing marks the objects that one bucket has shown, and the backup puts those again. |
| A seed did not replay. | Tokio's watch channel wakes its receivers in a random order. | One oneshot channel for each bucket. |
| On three buckets, `failover_follows_a_crash_sooner_than_a_silent_death` misses its 600 ms. | Each change of a manifest takes two round trips, to a more distant bucket. | It is the cost. A round could carry the next promise, after another model check. |
| On three buckets, `splitting_host_answers_reads_until_another_host_claims_a_child` stalls. | The test cuts the owner off after its first put, which is now only the promise, so the split is never stored. Cut off after the accepts, it passes. With one bucket and a cut before the manifest's put, it stalls too. | Not caused by three buckets, and open: an idle owner that loses the object store for good while its split is unrecorded keeps the partition, and accepts no write. |

## A livelock of rounds

In a run with nine nodes and an emptied bucket, claims and recoveries failed with "preempted 6 rounds", and two partitions had no owner for 55 s. The backoff followed the hedge delay, which follows
the reads of the second fastest bucket. That can be far shorter than a round, which then needs the slowest bucket's puts. The backoff now also follows the preempted round's duration.
The table has the seconds until nine processes have each appended to one manifest, which all keep reading, in 20 seeds. Bucket 0 is emptied, and reads take about 10 ms.

| Puts of buckets 1 and 2 | Before | With the round's duration | With twice that |
|---|---|---|---|
| 300 and 300 ms | 10 to 24 | 9 to 15 | 8 to 18 |
| 400 and 500 ms | 37 to 193 | 24 to 52 | 25 to 55 |
| 0 and 500 ms | 198 to 617 | 66 to 136 | 74 to 111 |
| 100 and 400 ms | 1,379 to over 3,600 | 41 to 136 | 47 to 87 |

The first guess was that a bucket with slow reads and puts would show it, but that took only 46 to 105 s at 1 s a request. The remainder is probably the readers, whose rounds preempt a writer's slower accept.

### Backing off before a round

A second test runs through the archive, with its duplicates and its timeout of 10 s. Ten processes claim one manifest and poll it every 100 ms. It confirmed the remainder, which has two causes.
While an accept has reached only the faster bucket, every reader sees two ballots and starts a round at once, whose accept has the same effect. And the backoff belonged to one operation,
so each duplicate, retry and poll began without one.

The backoff now precedes a round and belongs to the manifest. A process that sees another's unfinished promise waits once for that ballot, and reads again. The wait doubles with each such ballot until a
round completes, up to 4 s. It needs no measure of a round's duration, and Q1 to Q6 do not depend on it.

The table has the median and the maximum seconds of 20 seeds, until all ten know the winner. A run ends after 300 s.

| Puts of buckets 1 and 2 | Bucket 0 | Hedge delay | Round's duration | Before the round |
|---|---|---|---|---|
| No delay | Healthy | 0.08, 0.23 | 0.08, 0.23 | 0.15, 0.17 |
| 20 to 100 ms | Emptied | 1.2, 2.9 | 1.7, 3.5 | 0.6, 1.6 |
| 100 to 500 ms | Emptied | 13, 83 | 6.7, 13 | 3.8, 9.9 |
| 0 to 20, and 300 to 700 ms | Emptied | 80, 216 | 12, 51 | 9.1, 11 |
| 0 to 20, and 300 to 700 ms | Silent | 299, 300 | 18, 59 | 8.5, 10 |
| 0 to 2 s | Healthy | 23, 133 | 10, 38 | 11, 15 |
| 0 to 2 s | Silent | 66, 266 | 19, 124 | 15, 26 |

Prototypes that also kept the first backoff after a preemption varied the growth (2 to 4), the limit (4 to 8 s) and the shortest wait (0 to half of the longest). Their slowest runs took 24 to 41 s, so the constants matter little.
The cost is one backoff behind a promise that will never be accepted, such as a dead owner's. In `measure_failovers`, no median rose, and the slowest failover with a slow bucket took 1.8 s, against 1.4 s in the manual's earlier table.
