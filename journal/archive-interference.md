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
| Before | 5,161 | 256 | Not recorded | 0.24 |

The builds also differ in some changes to failover and to the HTTP/2 server. The cold p99 is still more than 10 ms above its usual 30 ms.

## Fewer bytes

The target is 1 KB uploaded per hold over 30 minutes of peak. The eleventh minute had 1.43 KB, of which segments were about a quarter. The hot flight
logs 12 MiB in a few seconds, so its partition was checkpointed after nearly every segment, and a compaction rewrote the layers at each doubling.

- **While a standby is ready,** a checkpoint waits for four times the log bytes, and large layers are merged when outweighed six times instead of once. Without one,
  both thresholds are as before. They return a minute after the standby's last report, so that a takeover starts no compaction.
- **The largest input must be outweighed,** and no longer the oldest. After the bulk load, five of 16 partitions were rewritten whole once they had four layers,
  most likely because their first layer was small.

One run of 30 minutes each on six 2-core hosts, at full size, a few seconds after the bulk load. Both verified their 5.9 million holds.

| KB per hold | Segments | Checkpoints | Compactions | All uploads | Downloads |
|---|---|---|---|---|---|
| The first change, with segments of 16 MiB | 0.28 | 0.11 | 0.31 | 0.70 | 0.003 |
| Both changes, with segments of 8 MiB | 0.28 | 0.12 | 0.23 | 0.62 | 0.004 |

At 208 holds a second, two minutes without a checkpoint had 1.1 PUTs per 1,000 writes. The owner sent 0.25 GETs a second, and each of its five standbys 0.15.

## Short bursts

Checkpoints and compactions now read their input from the [disk cache](density.md). A profile by windows of 20 ms showed that the slow calls came from runs of 60 to 160 ms without
an idle core, in which a background thread compressed or merged, in spite of its low priority. Encoding a segment, writing a layer and copying either
to the disk therefore pause for 3 ms after each millisecond, and layers are sent at 6 MB/s per core. These changes were not timed apart.

At full size, one run of 60 s then had a p99 of 37 ms for hot holds and 32 ms for cold ones. **Checkpoints and compactions still raise the p99.** Alternating runs of 55 s on
3,000 small flights, as the hot p99 in milliseconds with the owner's steal time in cores:

| Maintenance | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| No checkpoints | 26 (0.00) | 102 (0.19) | 54 (0.10) |
| Default | 36 (0.01) | 141 (0.25) | 63 (0.13) |
| No standbys, and so four times the checkpoints | 48 (0.17) | 116 (0.12) | 43 (0.10) |

Steal time decides most of these figures. The one pair without it differs by 9 ms and by 0.09 cores. The signing of an upload, and the reading of a step's 8 MiB, are still
single bursts.

The second run of 30 minutes had a p99 of 78 ms for hot holds and 58 ms for cold ones. The median second's hot p99 was 26 to 36 ms in each of the first 15 minutes, with or without a
compaction of 60 MB, and 55 to 80 ms in each later minute. **That step is not diagnosed.** It came three minutes before the one large compaction, no node logged anything, and the owner's
steal time of 0.09 cores is known only as an average. The first run, on other machines and with unpaced segments, had 454 and 74 ms.

## Not built

- **Fewer checkpoints by segment count while a standby is ready.** They are about 0.03 KB per hold, and each new standby would read four times as many segments.
- **Unsigned payloads.** They would save a SHA-256 pass, but the store could then acknowledge a segment that was damaged in transit.
