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
