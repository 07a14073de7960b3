# Turns inline on event loops

## Problem

At `70c0a7b` a hold crossed three threads on its owner: HTTP, a worker and replication. On 32 idle cores, up to three of which
spun, that cost 1 ms. On a 2-core virtual machine at peak the hot flight's p99 was 158 to 266 ms, or calls were refused. The node
had 48 to 63 threads there, in up to eight tokio runtimes beside a hand-written pool, and moved live sockets among three kinds of them.

## Options

A turn cannot return to its loop half-way, because SQLite and QuickJS are on its stack. Something else must therefore move when a
turn runs long or waits for a page.

| Option | Assessment |
|---|---|
| Turns as tasks of a work-stealing tokio runtime | Rejected without a build. Waking the calls of one batch wakes other threads, which then contend for the connection's lock. |
| Stackful coroutines that can move between threads | A prototype outside pindb switched in 6 ns, and a short turn cost the same as a plain call (54 against 57 µs). After a move, though, a function read the *old* thread's thread-local value: the compiler keeps such addresses across calls. Our own thread-locals can be guarded, but those that `arc-swap`, `tokio` and `tracing` inline into a turn's frames cannot. That is undefined behaviour, so we rejected it. |
| Coroutines that stay on their thread | Sound. But a built-in without a yield point (4 s for one `indexOf`) then holds every turn that is suspended on that thread, which `a_turn_that_cannot_be_interrupted_holds_up_no_other_long_turn_and_no_hand_off` forbids. |
| **The turn keeps its thread, and the loop moves** | Chosen. A short turn is a plain call. A long one costs a thread's wake-up each millisecond at most, and only if other work waits. It has no `unsafe` code, and mutexes, thread-locals and the crash handler work as before. |

Both coroutine options also need a watchdog that hands the loop to a spare thread, for code without yield points. The chosen design
is that mechanism alone. Coroutines were not built inside pindb, so their end-to-end latency beside long turns is not known.

The loop can move because a thread enters the tokio runtime only for I/O, and runs slices outside `block_on`.

## What it gains by itself

`scripts/compare-builds` with six 2-core hosts 10 ms apart, 3,000 small flights, 15 s per run and the released load generator. Medians
(ranges) of three alternating runs. The second build differs from `70c0a7b` only in this change.

| Hot holds/s | Build | Hot p99, ms | Cold p99, ms | Failed calls | CPU per write, all servers, µs |
|---|---|---|---|---|---|
| 1,000 | Three threads | 56 (18 to 212) | 39 (17 to 60) | 0 | 964 |
| 1,000 | Inline | 26 (21 to 49) | 27 (21 to 45) | 0 | 1,088 |
| 3,000 | Three threads | infinite | 90 (76 to 93) | 17,263 (1,835 to 24,482) | 531 |
| 3,000 | Inline | 210 (196 to 271) | 111 (106 to 188) | 0 | 405 |

Half an hour earlier the same machines were faster, and single runs at 3,000/s gave 158 and 75 ms. A second loop for replication on the two
cores gave 69 ms against 114 to 166 ms for one (with 1.5 ms between batches; one run against three).

We had expected the change to cut CPU time. It did not: the owner used 0.72 to 0.78 cores either way. The higher total at 1,000/s is
probably more batches, because the old pacing measured the replication thread, which this change removed. The profile is flat and consists
of cache misses, at 190 µs per call, and the virtual network takes another 0.4 cores. So running inline only keeps a nearly saturated host
from collapsing. The target needs fewer [batches](log-batching.md), packets and bytes, and a [cheaper call](call-cost.md).

## Long turns

The old pool served the long turn with the least CPU time first. With 100 ms calls at 1.2 times the capacity, all of them then advance
together and none finishes. Oldest first has the opposite fault: a 3 ms turn waits for every endless loop. So long turns are grouped into levels by
the CPU time that they have used, in steps of four. Levels have equal shares, and within one the oldest runs first.

## Scheduling options on a 2-core owner

A call costs three times as much CPU time at peak as in a loop, and the owner's machine makes 29,000 context switches a second. We guessed that a
better schedule would keep the caches warm. Machines drift within a minute, so a test build switched among the options every two seconds of one
run at peak. The p99 is the median over the 16 to 40 seconds that each option had. Each group of rows is one run.

| Option | Process, cores | Hot p99, ms |
|---|---|---|
| Default, 3,000 small flights | 0.73 | 26 |
| A worker joins after a backlog of 50 ms instead of 1 | 0.68 | 31 |
| The same, pinned to one core or the other | 0.66, 0.69 | 40, 35 |
| The same, pinned, with CUBIC instead of BBR | 0.67 | 36 |
| The same, pinned, and the loop wakes at most once a millisecond | 0.68 | 48 |
| Default, full size | 0.79 | 36 |
| Background threads under `SCHED_IDLE` | 0.82 | 42 |
| The loop asks the kernel for slices of 100 µs | 0.84 | 40 |
| Both, and nice −10 | 0.81 | 39 |
| `SCHED_IDLE`, and a watchdog tick of 20 ms instead of 5 | 0.78 | 34 |
| Default, full size, with more steal time | 0.89 | 62 |
| A watchdog tick of 20 ms | 0.86 | 53 |

The guess was wrong: running four calls in a row saves nothing. Huge pages saved nothing on the real host either. In four alternating
runs the process used 0.75 to 0.80 cores without them, 0.75 to 0.79 with the code on them, and 0.75 to 0.81 with the heap too.

What did show was the network. At 500 batches a second the machine handled 8,000 packets a second, and spent 0.62 cores outside the process. That led to
[pacing by idle CPU time](log-batching.md). Gaps in the profiler's samples also showed that the hypervisor stops a core for 2 to 13 ms, several times a second.
After such a pause the watchdog can take a short slice for a stalled one, and move the loop to a thread with cold caches. It now judges by the time at which its tick
was due, and ticks every 10 ms. That form was not timed by itself.
