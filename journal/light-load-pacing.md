# The last milliseconds above the floor

## Problem

The hold's p99 at peak was 2 to 3 ms above the floor, against a target of 1.5, and it cost twice its target of 400 µs of CPU time.

## Measurements

Release builds on an otherwise idle 32-core machine, with 2,000 small flights and 6 s a run. *Before* is `ba4be186`. *After* is `b77e6f85`, which adds
[one sync](one-sync.md) and [append rounds](append-rounds.md) together. A cell has the hot p99 above the floor in ms, then the CPU time per hold in µs, for each run.

| Case | Before | After |
|---|---|---|
| Peak | 2.3, 2.5, 2.1; 812, 844, 784 | 2.0, 2.1, 2.0; 760, 672, 692 |
| 1 ms more for each sync | 5.2, 5.1, 5.0; 641, 648, 615 | 2.2, 2.0, 2.3; 732, 675, 697 |
| At most 450 µs between batches | 2.0, 2.1, 2.1; 953, 978, 998 | 1.5, 1.3, 1.3; 1,025, 928, 1,029 |
| Both | 4.8; 707 | 1.4; 722 |
| 3 ms between batches | 4.2; 633 | 4.1; 567 |
| 208 holds/s on every host: the p99 itself | 14.8, 15.4, 14.8; 1,633, 1,670, 1,547 | 13.9, 14.1, 13.5; 1,572, 1,558, 1,412 |

With slow syncs, reads use heartbeats, so the second row is the gain of one sync alone: 3 ms. Its CPU time rises, since faster relays sync more often.
In one pair on a busier machine, a cold read's p99 rose from 11.9 to 12.9 ms, because it now waits for a batch and its sync.

What remained above the floor was mostly the wait for the batch.

## Where the CPU time goes

A profile after both changes, on a loaded machine, where threads sleep less and everything costs less. In µs per hold:

| | Peak | 208/s on every host |
|---|---|---|
| The turn | 122 | 281 |
| HTTP/2 and routing | 88 | 181 |
| The writer: batches, compression and acknowledgements | 36 | 139 |
| The event loops' waits | 13 | 67 |
| Relays: fdatasync and writes | 47 | 191 |
| Relays: sockets, decompression and the rest | 77 | 315 |
| The simulated delay, with the writer's sends | 23 | 76 |
| Heartbeats, and the benchmark's floor probes | 67 | 13 |

An idle cluster of nine nodes takes 45 µs of the first column. We had expected timers, membership or standby feeds to hide a large item, and none has more than 15.
A batch costs about 1 ms on idle machines, spread over some 25 wake-ups. Even with a third of the batches a hold costs 567 µs, so no pacing reaches 400.

## Options

| Option | Outcome |
|---|---|
| A shorter interval at every load | Small hosts [need the long one](log-batching.md#the-idle-share-of-the-cpu). |
| **Below a third of busy CPU time, count the round trip in proportion to the busy share** | Chosen, since latency outranks CPU time among the targets. At the benchmark's load it computes to about 400 µs. Queue time still counts in full, so a saturated entity keeps large batches. |
| Time the wait from a batch's first commit | By calculation a seventh fewer batches for the same tail, but every commit of a quiet log waits. Not built. |
| Send a due batch from the committing thread | It saves one wake-up, and puts five system calls on a hot entity's serial path. Not built. |
| Let two relays defer their syncs | The quorum then waits for the slowest of three. Not built. |

## What it costs

By the third row, about 300 µs more CPU time per hold at peak, on machines that are nearly idle. Smaller batches also merge fewer commits, so they send more bytes.
`log.batch_interval_us = 1000` restores about the earlier pacing.

## Many idle cores

Beside 150,000 stale reads a second, which kept half of the machine busy, the hold's median was 17 ms. The pacing took half-busy for short of CPU time, as it is on four cores, although 15 cores were idle.
At most four cores now count as busy, so hosts of up to four cores are unchanged. Three alternating runs on 32 idle cores, median and range:

| | Before | After |
|---|---|---|
| Hold p50; p99 beside those reads, ms | 17.1; 22.2 (21.6 to 23.1) | 14.8; 18.5 (18.3 to 19.2) |
| Cached cold flights, holds/s | 85,969 (84,625 to 87,487) | 93,816 (92,247 to 96,953) |
| Their CPU time, µs | 215 (214 to 218) | 223 (214 to 228) |
| One flight, holds/s | 36,297 (35,951 to 38,434) | 35,199 (34,364 to 39,033) |
| Its p99 at 25,000/s, ms | 92 (65 to 127) | 119 (68 to 213) |
| Normal latency after a retry storm, s | 1.3 (0.9 to 1.3) | 0.5 (0.5 to 0.7) |
| Peak with 2,000 small flights, ms above the floor | 1.30 (1.15 to 1.31) | 1.12 (0.87 to 1.26) |
