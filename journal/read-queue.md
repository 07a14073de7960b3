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

A loop that refused every late call would refuse all of a closed loop's 32,768 calls forever, since their refusals alone take over 200 ms. So one request in eight is routed.
