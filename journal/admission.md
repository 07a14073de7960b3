# Admission by queue time, and backpressure on connections

[Flow control](flow-control.md) has replaced these mechanisms.

Unless stated, figures are single runs of 3 to 6 s with 2,000 flights, data in RAM and no link-time optimization, on 10 dedicated
cores of a machine whose other cores were busy. "One core" confines the owner alone. Its capacity varied by a factor of two with
the neighbors: 6,600 to 14,100 holds/s on one flight, and 5,900 to 9,800 over many. So only large differences count.

## Problem

Admission was bounded by counts. At 20,000 holds/s offered, one core served 1,632 a second on a hot flight while it committed 5,071,
so most of its work was for callers who had gone. Spread over many flights, the median latency was 4.5 s after 5 s of load. In the
[fleet](fleet-measurements.md), two-core successors did not recover while the load lasted.

## Burst or overload

A plain bound on queue time, as in CoDel, would refuse the first calls after a failover, and any fixed group of clients whose queue
is long. Neither leads to collapse. So a late request is refused only after the backlog has kept growing.

| Mistake | Effect | Now |
|---|---|---|
| 750 ms of growth, whatever the timeout | Two cores need longer to read 30,000 simultaneous calls: 9,277 holds/s and 124,000 failures | Up to 2 s: 22,176 holds/s and no failure. A real overload is detected that much later. |
| A failover's backlog counted like any other | A two-core virtual machine stayed saturated for 8 s by refusals and their retries | It is late only near its deadline, and refusals wait ten times as long per other refusal. |

Refusing at the worker gives an exact bound without a prediction. But by then the connection's other requests have been read, so
during an overload a limit from Little's law also refuses on arrival. Letting that limit rise by a quarter per window instead of a
sixteenth gained nothing (5,257 and 6,166 against 5,749 and 6,230).

## Refusals are not cheap

A refusal costs 20 to 30 µs, nearly all in HTTP/2 and the kernel, against 70 to 150 µs for a hold. At twice its capacity, with one retry
each, a core is full of them. The steps below are cumulative, on one core at 20,000 holds/s.

| | Hot flight, holds/s | Many flights | What went wrong |
|---|---|---|---|
| Queue time alone | 1,481 | 2,919, p99 3.1 s | HTTP took 64% of the core. |
| Pausing connections past a budget of refusals | 1,948 | 2,708, p99 6.7 s | Clients opened 200 connections a second, and each round of the thread took longer. |
| Reading 2 KiB per connection and round | 2,937 | 3,518, p99 0.3 s | |
| Smaller reads, half the budget, and closing on expired requests | 680 | | A client sends a burst's headers before its bodies. With equal turns, no connection reached its bodies in time. We had blamed cancelled requests. |
| A probe of new connections, then turns of 16 KiB | 4,094 | 5,804 | |
| No resumption while the thread lags; a pause is no queue time | 5,074 | 8,083 | |

Each part was then switched off alone, at 30,000 holds/s.

| Without | Hot flight | Many flights | Decision |
|---|---|---|---|
| Nothing, two runs | 3,919 and 8,497 | 9,303 and 9,209; p50 65 to 89 ms | |
| The probe | 1,171 | 456 | Kept |
| The check for lag | 3,626 | 5,448 | Kept. A second pair had 4,541 against 6,013, and twice the refusals. |
| The limit on arrival | 6,249 | 5,478; p50 218 ms | Kept |
| Turns | 4,442 | 6,855 | Kept for large connections, see below |
| Closing on expired requests | 7,454 | 6,444 | Removed in `b383560` |
| A shorter queue for connections with refusals | 8,272 | 7,521 | Removed in `b383560`. On three cores, 8,835 and 11,736 against 11,153 and 11,623. |

The generator puts 100 calls on a connection. With 4,000, as a proxy might:

| | Hot flight | Many flights |
|---|---|---|
| Eight connections never paused, and the age of input from `FIONREAD` (`a09e229`) | 303 | 5,924 |
| All may be paused | 1,309 | 7,149 |
| The same without turns | 2,589 | 3,176 |
| **Large connections are read, or else closed one at a time (kept)**, two runs | 2,962 and 4,816 | 5,103 and 5,507 |

Requests on a slowly read connection appear to age in the client's buffers, where no measurement of ours sees them. The median latency
of successes is still 0.8 to 2.1 s in the last row.

Answering 429 below the HTTP/2 library, without decoding headers, would avoid closing connections. It was not built: header
compression is stateful, so such a connection could never serve a call again.

## Goodput on many cores

A delayed refusal used to keep its whole request in memory, and now keeps only its response. Connections to a saturated entity also
use the batching threads, which took HTTP from 199% to 145% of a core at 30,000 offered (different runs, on 20 and 10 cores). Three
alternating runs on 20 cores:

| | Holds/s |
|---|---|
| Saturation | 31,326; 24,958; 29,406 |
| 30,000 offered, `c32c107` | 26,202; 24,147; 25,656 |
| 30,000 offered, `b383560` | 29,094; 23,643; 26,770 |
| 45,000 offered, `b383560` | 24,428; 23,451; 23,187 |

So the gain there is small, and goodput still falls before it levels off. We had suspected shared locks and cache lines. But the hot
worker never lacks work or a core, and its profile at 45,000 differs from saturation by under 0.4 µs in any function of ours. Six
unrelated busy loops, about what the generator and the refusals add, took saturation from 25,206, 25,809 and 23,722 to 21,508,
23,677 and 23,768. Shared physical cores thus probably explain much of it. That was not proven with a generator on another machine.

## Forwarding

A fixed window of 1,024 calls was too small for one flight, and did nothing for many. The window now adapts, per entity and per owner.
With 40,000 cold holds/s forwarded to one core, the owner's refusals fell from 27,511 to 1,311 a second and the median latency from
1.1 to 0.7 s. Goodput was 6,829 against 8,293, with the forwarder's one thread saturated.

## Shorter time slices: not kept

Slices of 0.3 or 0.5 ms for the HTTP and replication threads, on one core:

| Cold p99 (floor) in ms, beside | Default | Short slices |
|---|---|---|
| Overload, two pairs | 37.1 (21.9), 38.3 (22.9) | 30.3 (14.9), 29.9 (16.4) |
| 100 MB commits, two pairs | 30.0 (22.3), 25.1 (16.9) | 33.5 (18.6), 26.4 (16.3) |
| An index build | 29.7 (18.5) | 24.5 (15.6) |
| An endless loop | 19.7 (13.7) | 17.1 (12.5) |

The overloaded flight's goodput was a third to a half lower in both pairs, which we judged the larger cost.

## Open

- Over HTTP/1.1 an open-loop overload needs a connection per call, and the first such runs never ended. The generator was the cause: its
  pool scanned all waiting calls at each cancellation, and without file descriptors it retried without suspending. Meanwhile its 15,000
  idle connections kept every new client out of the node, so idle ones are now closed at the limit. At 30,000 holds/s the run now ends and
  verifies, with a cold p99 of 94 ms. The generator lags by 26 s in it, so the node's goodput under such a flood is not known.
- A page-in uses threads of normal priority, for the sake of failovers. On one core it raises cold p99 to 59 ms (floor 30).
