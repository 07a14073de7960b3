# One flow control and one memory budget

[An admission queue](admission-queue.md) has replaced this entry's overload detector, refusal pacing and grants of credits.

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

So few refusals cannot explain the gap. The next section has its cause.

## An overloaded flight on two cores

A client's queue for an entity was FIFO. In a lasting overload every call therefore left it with a tenth of its timeout, 100 ms in `overload`.
At best the owner refused those that waited 22 ms, which kept its queue too short to be efficient. At worst they timed out before any 429
arrived, and each cancellation *widened* the client's window. The owner then spent its time on reading calls that were already
reset, which it also started and counted as `bad_request`.

These runs of 12 s had six 2-core hosts and 3,000 small flights. Other changes made turns cheaper meanwhile, and the machines became noisier,
so only the figures within a row are comparable.

| Change | Holds/s before | After | Cold p99 before, ms | After |
|---|---|---|---|---|
| The newest call goes first while the oldest is late, and timeouts narrow the window | 6,360 | 7,968 | 58 | 81 |
| The same with only cold holds and reads beside it, where a closed loop reached 12,202 | 7,031 | 10,701 | 48 | 71 |
| The window grows by 1/32 per response instead of 1/8, which halves the refusals | 10,344; 10,720 | 14,249; 11,840 | 55; 50 | 47; 54 |
| A connection also yields between its responses | 16,626; 18,365 | 15,676; 15,182 | 95; 95 | 73; 71 |
| All of these and the cheaper turns, in a noisy period in which `peak` had 41 ms | 998; 2,634 | 16,794; 11,093 | 497; 349 | 100; 205 |

In that period a closed loop reached 13,140 holds/s, and an overload with the same cold traffic 13,090. In a quiet period the
former build did not collapse: it had 7,246 holds/s and a cold p99 of 49 ms. One run of the final code at full size for 60 s had 16,200 holds/s, a
cold p99 of 94 ms and timeouts for 0.02% of the calls, and no `bad_request` or `connection_failed`.

- Growth of 1/32 is too slow for the detector, so the queue could creep up to the deadline. A response that took a quarter of its timeout now
  widens nothing. One of under 100 ms still adds 1/8, so a window recovers quickly.
- The first version that yielded wrote nothing until all responses were encoded. In one run 87 calls ended as `connection_failed`. We infer, without a
  log, that the client took the owner for silent, and that they expired while it connected to the standby. The delay is now at most 30 ms. The last row had 5 ms.

### Why the cold p99 still rises

These virtual machines behave as if they had a CPU quota. With under 0.2 idle cores, a profile shows both cores frozen together every 100 ms, and a
real-time thread's wake-up has a p99 of 10 to 17 ms. With 0.45 idle cores that is 0.2 ms. The event loop also shares its core with the network, and that
core is full for hundreds of milliseconds at a time. Everything that lowered the p99 further cost goodput:

| Not kept | Holds/s | Cold p99, ms |
|---|---|---|
| For comparison; `peak` had 28 ms | 16,136; 16,692 | 99; 104 |
| The worker sleeps for 0.4 of its running time | 10,063; 11,490 | 133; 51 |
| The worker sleeps for as long as it runs | 7,373; 8,800 | 29; 28 |
| The worker yields its core after each slice | 11,899; 11,404 | 77; 73 |
| For comparison, later | 18,230; 18,432; 14,771 | 84; 91; 98 |
| One busy connection per iteration of the loop (`d88fa0e`) | 11,066; 21,150; 15,328 | 61; 50; 49 |

The last one took `cold-saturation` from 21,059 to 16,099 holds/s. It also left the backlog in the sockets, where calls timed out instead of getting 429.
We suspected urgent segment uploads too, which take a core for 100 ms, but keeping them in the background changed nothing.

### Other neighbours

One run of 12 s each, with the TypeScript client, a timeout of 3 s and 600 entities, beside 300 cold holds and 300 reads a second. The server had
[our own HTTP/2](http2.md). Alone, the cold holds had a p99 of 18 ms.

| Beside | Capacity, calls/s | Goodput at 1.2 times that | Cold p99, ms |
|---|---|---|---|
| 0.1 ms calls | 5,008 | 5,044 | 45 |
| 1 ms calls | 1,081 | 979 | 45 |
| 10 ms calls | 81 | 89 | 21 |
| The same, forwarded | | 82 | 21 |
| 100 ms calls | 9.6 | 11.4 | 20 |
| An endless turn | | | 18 |
| 600 endless alarms | | | 19 |

Long turns leave the loop's core partly idle, and short ones fill both. With the load of `peak`, the cold p99 was 92 ms beside 100 MB commits, and
396 ms in the noisy period beside the scan of a 1 GB entity that had just moved in. Neither was diagnosed.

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
