# A bucket that lags, is slow or has a damaged copy

The first design of three buckets used whichever two answered first. A test round showed that the third matters too: it keeps erased data, agrees with a restored bucket, or has the only intact copy.
[The rules](../docs/internals/three-buckets.md#rules) Q4, Q8 and Q9 are the result. Options other than the chosen ones were analysed, not built.

## Which requests wait for the third bucket

| Option | Verdict |
|---|---|
| A flag on the handles of maintenance | Each caller must remember it, for its reads too. Otherwise a listed object looks missing, which is damage. |
| Every listing | A failover lists manifests, and would wait for the slowest bucket. A chosen manifest is in any two listings anyway. |
| **Listings and absent reads of immutable objects** | Chosen. The path decides, and a failover needs neither. The change feed and restores of history pay the slowest bucket's latency. |

The wait ends after 5 s, within the archive's own timeout of 10 s. A bucket whose latest request has timed out gets no wait, or a hanging one would cost 5 s for each page.
A small backup to three buckets, of which one adds up to 0.3 s to each request, took 8.3 s against 5.0 s with 0.5.0, in one run each on a loaded machine.

## Catching up

| Option | Verdict |
|---|---|
| A round for each cell once the monitor sees the bucket again | It starts up to 10 s late, and its rounds compete with claims. |
| Copy the cell of another bucket | It can lower a promise. The model's mutation `ResendOverPromise` loses a returned value. |
| **Resend the chosen ballot, unless the bucket has a higher promise** | Chosen. It is a late accept of the round that chose the value. |

A put that creates a cell can arrive after the bucket was emptied, and a cell with an accepted ballot counts without the marker. So a missing cell first gets a promise, as in a round.
The queue is in memory. If its process ends, the cell is caught up after its next read, at the latest by a garbage collection or a node's start.
A bucket with the higher promise of an abandoned round lags until the manifest's next change.

## A restore before the catch-up has no fix

Let buckets 0 and 1 have a commit that bucket 2 has missed, and let bucket 0 be restored. Buckets 0 and 2 then hold, byte for byte, what they held before that commit, when the cluster had to serve
from them during an outage of bucket 1. So only bucket 1 shows the restore, and a read that is safe must wait for all three buckets, which ends the tolerance of one failure.
Using the third answer when it is in time would save some manifests and not others, since the first round without it overwrites the later value. A persistent catch-up queue only shortens the lag.
`the_restore_of_a_bucket_undoes_nothing_while_another_still_lags` is the expected failure.

## A backup that took over 100 s

At a load average of 400, a backup to three buckets, one of which added up to 0.3 s to each request, was incomplete after 100 s. It did not recur at a load average near 100, with the same seed and MinIO.
Backups of 16 to 60 MiB took 8.7 to 14.1 s with any one bucket slow, also after interruptions, and one of 18 MiB took 2.0 s with none. No cause in the code was found.
In one run each of that seed, the last of three attempts took 10.3 s, and 3.9 s with 0.5.0, whose listings do not wait for the slow bucket.

## Slow bodies

A timeout would end every download over a slow link. Instead the next 64 KiB are also requested from another bucket, and the faster response stays. The delay doubles after each slow part.

## Damaged copies

| Option | Verdict |
|---|---|
| Check ranges in the store | A cached extent starts and ends within frames. |
| Rotate the buckets after each error | Concurrent readers rotate back to the damaged copy, and it is never repaired. |
| **Compare the whole copies once** | Chosen. The result does not depend on who reported the damage, and yields the bytes for the repair. |

A copy with valid checksums is never overwritten, even if it differs from another. The first version reported damage when a block was decoded, which a restore does after its last retry, so its first call still failed.
Blocks are now checked when they are fetched.
