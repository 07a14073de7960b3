# The p99 at peak

[Event loops](event-loop.md) have replaced the polling threads of this entry.

## Problem

With the full size mix, the hot flight's p99 was 7 ms above the floor, worse than the baseline's 4.4. Changing one setting
at a time had shown nothing, because the floor varied more than the effects.

## Method

Temporary timestamps divided each call into queue, turn, output gate and the caller's wake-up. `perf record` with
`sched:sched_switch` on the same clock then showed what a thread did during each slow turn. Figures are from an otherwise idle
32-core virtual machine, in ms, and lists are single runs. *Small* means 3,000 flights of 50 KB for 6 s.

## Roofline

Beyond the floor, a hold needs under 0.1 ms of CPU time, a wait for its batch, and six wake-ups, two of them in the generator.
A wake-up of an idle core took 0.05 to 0.07 ms at the median and 0.3 at p99. So about +1 ms is the limit here.

## Causes

1. **The allocator purged inline.** One 7 s trace on a busy machine had 34 ms of `madvise` on an HTTP thread, and 12 ms on the
   replication thread under the log's lock. A full host frees far more memory than a small one. At 3,000 calls/s a few such
   stalls are the p99. [The memory budget](memory-budget.md) moved purging to its own thread.
2. **The generator stalled** for 7 to 21 ms in huge page faults, mostly on the hot stream. It now disables huge pages. This part
   of the gain is the measurement's, and the baseline's generator still has the fault.
3. **A core that has slept is slow.** A hot turn's p90 was 0.27 ms against 0.17 on a core that stays awake, and its queue
   multiplies that.
4. **Bulk threads kept their cores.** HTTP threads were runnable for up to 6 ms behind checkpoints and the object store
   while most cores were idle.

Our suspect had been spilling. It was wrong: after 50 s of peak load with a 32 MiB cache, a hot turn took as long as before.

## Options

| Small, three alternating runs | Hot p50 above the floor's | Cold read p99 | CPU µs per write |
|---|---|---|---|
| Workers sleep | 0.97, 1.12, 0.99 | 1.63, 1.94, 1.49 | 1,043–1,149 |
| Two workers poll | 0.85, 0.88, 0.83 | 1.64, 2.19, 1.40 | 1,440–1,558 |
| And the caller polls for 400 µs (since replaced by the polling thread) | 0.70, 0.78, 0.67 | 1.13, 1.56, 0.97 | 1,625–1,676 |
| Two workers and a single HTTP thread always poll | 0.70, 0.74, 0.73 | 1.36, 1.24, 1.18 | 1,574–1,690 |
| The same, and the generator wakes 500 µs early | 0.48, 0.51, 0.50 | 0.88, 1.26, 0.86 | 1,603–1,675 |

These runs still had cause 1, which made the hot p99 anything from 12.5 to 62 ms. A single HTTP thread would cap a host's
request rate. The generator's early wake-up was left out because it improves only the measurement.

| Full size mix, 12 s | Hot p99 above the floor | Cold | Cold read p99 |
|---|---|---|---|
| Workers poll; generator fixed (10 s) | 4.5, 2.0, 7.0 | 1.1, 0.4, 2.2 | 3.8, 3.4, 2.0 |
| No inline purges, callers poll, responses leave outside the gate's lock, cheaper turns | 2.6, 1.2, 1.6 | 2.3, 1.9, 2.4 | 2.6, 1.7, 2.0 |
| Longer time slices for bulk threads; no task for a preempted poller (`240387a`) | 2.8, 1.1, 1.6 | 2.2, 1.8, 1.8 | 2.0, 1.1, 1.2 |
| **250 µs between batches instead of 500** (`5aaa365`) | 1.4, 1.2, 1.7 | 1.4, 1.3, 1.3 | 1.3, 1.5, 1.6 |

The changes of the second row were measured only together, and only the last two rows ran in alternation. The shorter
interval costs 6% more CPU time at peak. Full batches keep 500 µs: at 250 they filled the window, and a test of small commits
beside a large one failed.

Two versions of polling were wrong. In the first, each worker decided by its own idle periods, and tasks often went to a
sleeping worker while another polled. The pool now decides. In the second, the caller yielded its core on each poll, and a
checkpoint could then keep that core for a whole time slice.

## Checkpoints

`scripts/measure-host peak --entities 2000 --max-size-kb 50 --warmup 2 --duration 24`, alternating, with the default thresholds
and with thresholds that no partition reaches:

| | Hot p99 | Cold p99 | Floor |
|---|---|---|---|
| Checkpoints | 12.6, 12.8, 12.5 | 12.8, 12.9, 12.5 | 11.7, 11.9, 11.8 |
| None | 15.9, 13.0, 12.8 | 15.4, 13.2, 13.0 | 14.1, 11.9, 11.8 |

Steady checkpoints have no visible effect. The first run without them waited for the hypervisor. The backlog after a 3 GB load
does have one: the local object store shares the relays' disk, and the floor rose by 2 ms or more in some of those runs.

## One polling thread for small calls

A cold read's turn took 0.07 ms (p99 0.25), but its p99 at the client was 1.7, and PostgreSQL's 0.96. Each connection had its own
thread, so a connection with 300 calls/s woke an idle core for each request and found its caches cold. A polling thread per
connection would take a core each, and a single HTTP thread would cap the host's rate. So connections now move: those with small
calls share one polling thread while the node has 1,000 to 8,000 requests/s, and return to their own threads otherwise. The caller's
400 µs poll was removed. It did not yield, and this kernel often wakes a worker or the client on the waker's core.

`pindb bench peak --holds-only --cold-read-rate 300 --entities 1000 --max-size-kb 0`, 6 s, three alternating runs. All rows but
"before" carry the timestamps.

| | Read p50 | Read p99 | Hot p50 above the floor's | Hot p99 above the floor |
|---|---|---|---|---|
| Before | 0.58, 0.58, 0.51 | 2.11, 1.73, 1.48 | 0.58, 0.58, 0.55 | 1.05, 0.98, 0.92 |
| **Polling thread (kept)** | 0.44, 0.42, 0.42 | 1.38, 1.06, 1.30 | 0.53, 0.53, 0.53 | 0.88, 2.01, 0.78 |
| The same, never yielding its core | 0.43, 0.40, 0.41 | 1.04, 2.18, 1.06 | 0.54, 0.51, 0.51 | 0.88, 1.22, 0.75 |
| Polling thread, and the replication thread polls too | 0.43, 0.39, 0.41 | 1.35, 1.84, 1.34 | 0.49, 0.47, 0.49 | 0.84, 1.25, 0.53 |
| Before, generator with `--busy-poll` | 0.37, 0.35, 0.34 | 1.25, 1.09, 1.14 | 0.38, 0.30, 0.30 | 0.71, 0.56, 0.44 |
| Polling thread, generator with `--busy-poll` | 0.23, 0.20, 0.23 | 0.49, 0.42, 0.47 | 0.27, 0.23, 0.29 | 0.29, 0.36, 0.47 |

A polling replication thread buys 0.05 ms for a whole core. Never yielding gains nothing certain on an idle machine, and on ten busy
cores it raised the p99 of a read's wait for a worker from 0.3 to 2.9 ms (one run each).

A yield to a bulk thread stalls every connection of the polling thread, so we expected a longer backoff to help a busy host. With six
low-priority busy loops on the cluster's ten cores, it did not. Read p99 in three alternating runs:

| Backoff after a contended yield | With it | Four times the yield (kept) | No polling |
|---|---|---|---|
| Until such yields are 0.3% of the time | 11.9, 6.4, 10.4 | 9.3, 9.2, 7.7 | 8.9, 8.3, 7.7 |
| Until they are 1%, workers too; connections return to their own threads | 8.7, 8.7, 5.5 | 5.3, 5.6, 9.9 | 7.7, 8.4, 4.5 |

## What is left

From admission to response a read now takes 0.08 ms at the median. The rest of its tail is the sleeping generator's: its timer fires
0.29 ms late at p99, and the response takes 0.5 ms to reach it, against 0.14 when it is awake. We found no way for the server to shorten either.
With the full size mix at `bb9df23`, the read p99 was 1.45, 1.24 and 1.44 ms, and 0.47, 0.40 and 0.40 with `--busy-poll`.
