# Archiving beside calls on a 2-core host

## Problem

At peak the owner encoded, signed and uploaded a segment of about 4 MB every few seconds, at the normal priority and the link's full
rate. It then read every six of them back and uploaded them again as one. By calculation, these transfers fill a 230 MB/s link for 1 to 2%
of the time, which is enough to decide a p99. We did not trace slow calls to confirm that.

## Changes

Six 2-core hosts 10 ms apart, 3,000 small flights at peak, two alternating runs of 15 s, with 0.03 to 0.10 cores of steal time.

| Build | Hot p99, ms | Slowest hot call, ms |
|---|---|---|
| Before | 33, 37 | 56, 57 |
| Segments at a low priority, unless something waits for them | 50, 35 | 70, 45 |
| The same, and sent at 24 MB/s per core | 37, 35 | 48, 50 |

Neither change lowered the p99. Both were kept, on the weak evidence of the slowest calls and because they cost no measurable CPU
time. They do have a price: a move that begins during such an upload waits for it, by calculation about 80 ms longer for 4 MB on two cores.

**Segments of over 2 MiB are not merged.** A merge exists to save PUTs: without it, each partition needs a checkpoint every 24 segments.
At 32 partitions that is about three PUTs per segment, and such a segment holds thousands of commits. A restore reads no more
segments than before, since the same count triggers a checkpoint. The runs were too short to contain a merge at peak, so the saving,
one upload and one download of the whole log, is calculated.

At `fcbebde`, 45 s of peak on small flights uploaded 0.41 KB per hold. That period has no checkpoint of a cold partition and no large compaction.

## At full size

One run of 60 s each, 5 s after the bulk load, before the [limit on the batch rate](log-batching.md#a-limit-per-core):

| Build | Hot p50, p99, ms | Cold p50, p99, ms | Owner's machine, cores |
|---|---|---|---|
| Before | 22.6, 51 | 21.1, 41 | 1.45 |
| These changes and [compression](batch-compression.md) | 20.7, 52 | 19.8, 41 | 1.37 |

So segment uploads are not what separates this host from a p99 of 30 ms.

## A page-in beside peak load

A large entity that had just moved to a host was paged in with up to 48 concurrent reads, whatever the host's load. The limit is now 32 reads for each idle core
beyond half a core, and at least one. An entity with eight waiting calls is exempt, so that a hot flight without a standby recovers as before; that case was not timed again.
These are alternating runs of `pindb bench page-in` on six 2-core hosts, with 2,000 small flights for 20 s.

| Build | Hot p99, ms | Cold p99, ms | Scans of 4 MB a second | Steal, cores |
|---|---|---|---|---|
| Limited | 65 | 57 | 9 | 0.08 |
| Before | 4,903 | 270 | 12 | 0.23 |
| Limited | 113 | 82 | 3 | 0.14 |

The builds also differ in some changes to failover and to the HTTP/2 server. The cold p99 is still more than 10 ms above its usual 30 ms.

## Not built

- **Rarer checkpoints.** A successor without a standby would replay more of the log, and its failover must not become slower.
- **Checkpoints from segments in memory, and paced downloads.** A checkpoint still reads its input back at the link's full rate.
- **Unsigned payloads.** They would save a SHA-256 pass, but the store could then acknowledge a segment that was damaged in transit.
