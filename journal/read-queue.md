# A read queue for each event loop

## Problem

Every ready HTTP/2 connection read for at least 250 µs in each round of tokio's run queue. With 3,000 of them a round took seconds, and responses, replication and `/healthz` waited for it.
The backlog was in the sockets, where no admission queue saw it and no timeout ran. The earlier [catch-up queue](admission-queue.md#equal-shares-of-a-saturated-loop-make-every-connection-late)
needed a refusal to start, which a loop that reads no faster than the host serves never gets. On 2 cores, `retry-storm` at 50,000 calls/s had no timely hold after half a second.

## Design

[The internals](../docs/internals/operations.md#overload-control) state the rules. Connections wait for their turns in a queue of the loop, a request's wait is subtracted from its timeout, and a loop
that stays late refuses calls without routing them. This replaced the catch-up queue, the budget of unstarted requests and the reads of 512 bytes.

| How to know a request's age | Assessment, by reasoning |
|---|---|
| Receive timestamps, or `FIONREAD` at each turn | They miss the client's send buffer, which holds most of a backlog. A connection that is being drained would look fresh. They also need a layer below TLS. |
| The time since the socket was empty | It covers the send buffer, but grows without bound on a timely connection whose socket is never empty. |
| **That time, cut by each answered ping** | Chosen. Input after the answer was written after the ping. It overestimates an age by up to a factor of two. |

A socket also runs empty while its sender waits for the TCP window, so a short pause after a large input keeps the lag. That holds only while the read queue always has waiters:
without this condition, [an idle host refused the calls of slow links](bugs/idle_host_refuses_calls_of_distant_client.md).

A loop that refused every late call would refuse all of a closed loop's 32,768 calls forever, since their refusals alone take over 200 ms. So one request in eight is routed.

## Measurements

Optimized builds without link-time optimization, on a machine with a load average of 60 to 130. Equal runs differed by up to 40%, so only large differences count. *Before* is 29820c86.
The rows marked *alone* add only the first version of this change. The others also have the same day's changes to the handler and the scheduler. Each value is one run.

| Load | Before | After |
|---|---|---|
| 3,000 connections, 75,000 calls/s, 2 cores: slowest `/healthz`; slowest call on an HTTP/1.1 connection | 3.2 s; 5.5 s | 10 ms; 49 ms |
| `retry-storm` at 50,000/s, 2 cores: timely holds/s, *alone* | 738 | 14,796 |
| The same, with hot paths. This client saturates the flight at about 19,400/s. | | 17,297; 14,422 with the last change, on a busier machine |
| The same: cold p99 in seconds 2 to 5, against 23 ms after the storm | 680 ms | 28; 45 ms |
| 100,000/s, 4 cores: timely holds/s | 21,610; 18,665 | 27,057; 24,161; 24,452 |
| The same: cold p99 in seconds 2 to 5, against 23 to 25 ms after the storm | 76; 143 ms | 38; 29; 34 ms |
| 90,000/s, with nine nodes and the generator on 24 shared cores: timely holds/s | 6,987; 5,015; 7,079 | 4,712; 8,317; 13,214 |
| Cold batched holds at 8,000/s on 4 cores, *alone*: the owner's µs for each | 244; 198; 235 | 245; 230; 227 |
| The same: p99, ms | 49; 28; 30 | 57; 30; 31 |

One write for each poll thus showed no gain for the batching client, where the connections' writes fell from 1.2% to 0.9% of the owner's samples. It matters for refusals, since h2 wrote each one by itself.
A refusal without routing takes 5.8 µs: one loop drained 170,000 a second. Because of the last row, turns with pauses between them no longer end a round. That was not timed by itself.

## What failed

| Attempt | Result |
|---|---|
| Short rounds without telling the scheduler | The loop ran its few slices itself, so no worker saw a backlog: 10,000 holds/s, with the second core mostly idle. A saturated loop now calls `report_io_backlog`. |
| Rounds of 2 and 4 ms instead | 24,354 and 17,320 holds/s against 20,693, which is noise. They delay everything else on the loop. |
| Only least lag and arrival as the orders of lagging connections | A cold connection that fell behind at the storm's start stayed 3.5 s late. |
| Refusals and incomplete turns as the signs of a storm's connections | The loop was the bottleneck, so there were few refusals, and the cold client's busy connection looked the same: its p99 was 300 to 450 ms. The share of hot paths gave 36 ms. |
| Fewest bytes read, without regard to hot paths | In one run of two, the cold connection got the same share as 100 or more others, and a median of 1.8 s. |
| A connection is light if each turn empties its socket | So does a flood on 400 connections, and 62% of 30 light clients' calls were refused with it. With a limit of 1 KiB, 3% were. |
| Twice the weight for the storm's timely connections | No gain: the flight's worker was the limit. |

## What stands in the way

- **The end of a storm.** Attempts that nobody cancels must all be read. At 100,000 calls/s with three attempts, one loop falls about a million behind, and for over 10 s up to two thirds of the later holds fail.
  HTTP/2's own back-pressure moves that backlog into the client, [where it is worse](admission-queue.md). Most of a refusal is h2. Dropping frames before h2 was not built: it needs a second
  HPACK table and a second flow control, which is most of [the implementation that was removed](http2.md).
- **One call loop on 4 cores** leaves 1.6 cores idle in a storm. With `node.io_threads=3`, one run used 3.2 cores, and 72 to 88% of the later holds succeeded instead of about half.
- **The first second** has a cold p99 of 260 to 480 ms, until the storm's connections are known. Without a storm it was 118 ms.
- **Shared cores.** On 24 cores the loops refuse everything in time, but the flight still commits a fraction of its capacity. The likely cause is that its worker waits for a core. That was not measured.
