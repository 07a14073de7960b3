# Latency and CPU time of replication and HTTP

## Problem

At `baseline` the hot flight's p99 was 4.6 ms above the floor, and a write cost 498 µs of CPU time at saturation. A
profile gave about 45% of that to the log: the relays' fdatasync, ten messages per batch, and the thread wake-ups around
them. Most of the rest outside the entity went to HTTP.

## Roofline

A batch needs five fdatasyncs (50 to 60 µs of CPU time each) and five message round trips (17 µs each): about 0.36 ms.
The measured cost is about 1 ms. Each of its steps wakes a sleeping thread on a virtual machine, and the simulated
latency adds a timer thread to every message. This cost hardly depends on the batch's size, so the number of batches is
the lever. For 100 µs per write in total, a batch must carry 40 writes or more.

## Method

Commit `11e96b8` on an otherwise idle 32-core EPYC virtual machine, with one change undone at a time, in three
alternating rounds: `scripts/measure-host <scenario> --entities 1000 --max-size-kb 0`, for 8 s at peak and 4 s at
saturation. That is nine nodes, 10 ms apart, but **not** the full size mix. Ranges cover all three runs.

| Peak | Cold p99 − floor, ms | Hot p99 − floor, ms | CPU µs per write |
|---|---|---|---|
| All changes, 500 µs between batches | 1.5–1.7 | 2.8–5.7 | 1,142–1,162 |
| Tokio's timer instead of a timerfd | 1.6–2.0 | 2.6–3.9 | 959–1,061 |
| No replication thread | 1.5–1.7 | 3.3–5.7 | 1,083–1,256 |
| HTTP on the work-stealing runtime | 1.5–1.7 | 2.5–5.0 | 1,093–1,246 |
| **No short time slice (kept)** | 1.2–1.5 | 1.9–3.2 | 1,000–1,062 |
| 250 µs between batches | 1.1–1.5 | 2.5–3.6 | 1,192–1,273 |
| 1,000 µs between batches | 1.8–1.9 | 2.3–2.7 | 790–920 |
| The allocator never returns memory | 1.4–1.8 | 2.8–5.3 | 1,079–1,194 |

| Saturation | Writes/s | CPU µs per write | Of that, the owner |
|---|---|---|---|
| Always 500 µs between batches | 11,487–14,292 | 314–402 | 176–213 |
| **Up to 2 ms, by load (kept)** | 13,415–15,355 | 178–200 | 127–140 |
| The same, HTTP on the work-stealing runtime | 14,588–15,620 | 214–235 | 158–174 |
| The same, one HTTP thread | 13,795–17,561 | 147–202 | 104–133 |
| The same, the allocator never returns memory | 14,839–15,133 | 184–186 | 128–131 |

## Decisions

- **The batch interval follows the load.** It is the largest gain, and costs a busy host up to 1.5 ms. The first version
  counted commits and never engaged: a saturated entity puts about 20 calls in one commit, so the commit rate *fell*
  from 2,900 to 1,200 a second. It now counts bytes. With no round trip the log was idle between batches and skipped the
  interval (218–265 µs), so an idle log now also waits for the part that its load adds; that last step was not measured.
- **A precise timer** takes 0 to 0.45 ms off the cold p99, for about 15% more CPU time at peak, because batches then
  really leave every 500 µs. Latency is the headline, so it stays.
- **A replication thread** changes nothing at peak. It stays for isolation: while heartbeats shared threads with HTTP,
  overloaded one-core hosts lost their logs.
- **One thread per client connection** saves about 35 µs per write. Throughput was up to 14% lower in these runs, within
  the spread of the other rows. A single HTTP thread can be cheaper still, but caps a host's request rate.
- **Calls bypass the router.** The HTTP threads took 29.6–32.9 µs per write instead of 35.4–41.2 (four alternating runs
  on a loaded machine).
- **A 100 µs scheduler time slice** (`sched_setattr`) was meant to let these threads preempt others. It added 10% of CPU
  time and 0.3 ms at the median on an idle machine. Added in `f1979bd`, removed in `b0c42fa`.
- **Page faults** were prominent in profiles, but keeping the allocator's memory gained nothing beyond the noise.
- Direct I/O is in [relay-disk-log.md](relay-disk-log.md).

## What remains

- Hot and cold writes share the log path, so the hot flight's extra p99 arises before the log.
- Beside 100 MB commits the floor's own p99 rose from 12 ms to 17–27 ms, and the cold p99 was 21–25 ms. Five relays, the
  owner and the object store shared one virtual disk. That is the likely cause, and was not isolated.
- The entity's thread (41–53 µs), HTTP (30 µs) and archiving (10 µs) leave the log almost nothing of 100 µs.

## An inconclusive probe of the hot flight's p99 on a full host

The work above was tuned on 1,000 to 2,000 small flights. With the full size mix, the hot flight's p99 turned out worse
than the baseline's (see [release-0.2.0](release-0.2.0.md)). One run each of `pindb bench peak --local --duration 12 --warmup 3` at
c4085fc, on a noisy machine:

| Variant | Floor p99 | Hot, cold p99 above it |
|---|---|---|
| Defaults | 24.6 ms | +6.8, +5.5 ms |
| `host.cache_mib=4096`, so no spill | 18.5 ms | +2.8, +1.0 ms |
| `log.max_batch_interval_us=500` | 27.2 ms | +28.8, +14.3 ms |
| `--warmup 40`, further from the bulk load | 16.4 ms | +5.0, +3.4 ms |
| 2,000 flights of 50 KB | 22.5 ms | +7.6, +7.2 ms |

The floor varied more than the effect, and the small host, which does not spill either, was no better, so this shows
nothing. [Tracing](peak-latency.md) later found the causes.

At `53a71bf`, TLS between nodes raised the cost of a hold at saturation from 164 to 183 µs (172 to 238).
