# One flow control and one memory budget

## Problem

The [earlier mechanisms](admission.md) had eight files and 46 constants, tuned against short calls from one generator. They had no goodput for
100 ms calls at 1.2 times capacity, let 600 endless alarms take every thread, closed the connections of clients that backed off, and counted
neither heaps nor unsent responses.

## Design

[Overload](../docs/overload.md) describes the result. These alternatives were rejected by reasoning, and were not built:

| Option | Why not |
|---|---|
| Refusing on arrival, at a concurrency limit from Little's law | When an overload is detected, the backlog is already several times the limit, so cold calls would be refused until it drains. It also needs a cost model for mixed calls. In a fair queue, a request's own delay shows whether it is over its share. The limit is still computed, but only for forwarding nodes. |
| A semaphore in front of the scheduler | It adds a queue and a wake-up to every call, and endless turns hold all permits. The scheduler's queues became fair instead, and count only turns that have become long. |
| Aborting long turns past a limit | An interrupt discards the isolate, which other entities share. Not starting them needs a predictor, and the handler is one. |
| Always only one waiting long turn per handler | Two slow SQL queries would stop all SQL of a class on a small host. The limit is that low only in an overload. |
| One detector per host | A backlog of 100 ms calls grows by two a second, which is lost among 3,000 holds a second. |
| Lowering an HTTP/2 connection's stream limit | `h2` cannot change it after the handshake. Holding a refusal back withholds the same credit, and also works for HTTP/1.1. |
| Not reading from a flooding connection | Its pings go unanswered, so its client takes the host for dead. |
| One pool of memory for heaps and messages | Clients that stop reading would fail JavaScript allocations. The budget has fixed shares instead. |

The rule that only a growing backlog is an overload was kept. The caller's own timer now applies it, so an entity that is blocked
refuses too, and the path of a punctual call has no check. Waiting for a restore is recognized on the entity, and no longer by a
period of 10 s after a failover.

## Measurements

These are single runs. The owner had two cores of an otherwise idle 8-core virtual machine, with one event loop and one worker, and sites were
10 ms apart. One HTTP/2 connection offered 1.2 times the closed-loop capacity over 2,000 entities for 14 s, with two retries. A second one made 200 cold
writes a second, whose p99 on the idle host was 13.5 to 14.4 ms. Capacity was measured without those writes.

| Beside | Goodput as a share of capacity | Cold p99, ms |
|---|---|---|
| 100 ms calls, two runs | 113%; 91% | 14.0; 14.0 |
| 10 ms calls, two runs | 90%; 82% | 14.4; 15.4 |
| 1 ms calls | 91% | 20.4 |
| 600 endless alarms, with 54 threads | | 13.7 |
| 100 allocating alarms, with a peak of 911 MiB of a 2 GiB budget | | 18.8 |

That generator got no refusals with 0.1 ms calls, and was probably itself the limit. `pindb bench overload`, which adds the cold
traffic of `peak`, misses the aim of 90% of `saturation`, which has none:

| Host | `saturation`, writes/s | `overload` | Cold p99, ms |
|---|---|---|---|
| One core of that machine, 30,000 holds/s offered | 14,317 | 9,343, with 350 refusals a second | 41 (22 at `peak`) |
| A separate 2-core machine with 0.15 to 0.22 cores of steal, 20,000 offered | 12,199 | 5,961; forwarded 5,122 | 62; 85 (42 to 132 at `peak`) |

So few refusals cannot explain the gap. Its cause was not found. On one core, a read quota of 32 KiB instead of 4 gave 8,023 and 11,478 writes/s
against 7,696 and 8,328, and changed nothing at `peak`. Two pairs are too few, so it is not adopted yet.

## HTTP/2 without a task per call

The server now drives `h2` itself, polls a connection's calls in the connection's task, and reads a body that has arrived without a timer or a
semaphore. We expected that to halve the HTTP side of a call, and measured no gain. In three alternating runs of `peak` with 3,000 small flights on
separate 2-core machines, the owner used 0.71 to 0.76 cores against 0.70 to 0.76 for a slightly earlier build. HTTP, tokio, routing and flow control have 12 to 17% of
the executor threads' samples, and `h2` is over a third of that. Its largest function is HPACK's Huffman decoder; the rest is flat.

The hot flight's p99 in those runs was 59, 99 and 191 ms against 51, 67 and 70. In six more pairs it was 142, 420, 1,829, 88, 55 and 67
against 68, 88, 102, 321, 64 and 53. The three worst runs began with an idle floor of over 16 ms instead of 12 to 14, so the machines were probably disturbed. A
regression is not excluded. We suspected the quota on reading, but the owner's histogram showed that the time passed after the requests had been read.

## Mistakes

| Mistake | Effect | Now |
|---|---|---|
| The pool of isolates stopped growing at half of the heap budget. | Suspended allocating alarms held every isolate, and cold p99 was 496 ms. | A small pool may grow up to 90%. |
| An entity waited in the queue of its first job's handler. | Calls timed out behind their entity's alarm, which waited for other entities' endless ones. | It waits in the queue of its first request. |
| That rule looked only at the inbox. | A request that was deferred behind its entity's alarm still timed out, in 6 of 30 runs of the test with 600 endless alarms. | Deferred requests count too: 0 of 64 runs. |
