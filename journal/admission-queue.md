# Refusing on arrival, by a queue's measured delay

## Problem

A client that abandons an attempt after 400 ms without cancelling it, and retries, got no timely answer from an overloaded entity, also for seconds after the load had
fallen. [The earlier design](flow-control.md) held refusals back in order to use up the client's streams. The queue then moved into the client, where the host cannot see its age, and
the host served only requests that nobody waited for. It also took only a *growing* backlog for an overload, and a client that has run out of streams shows a level one.
Pollers and writers of one entity were refused alike, and no request was refused before it had waited 200 ms.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Serve the newest first in a standing queue | It needs no detection, but it reorders the calls of a batch and those that waited for a failover. The old calls also keep their streams. |
| CoDel: drop at the head once the delay has stood for an interval | It refuses a burst that needs longer than the interval, and each refusal has first waited. |
| Admit while the oldest request is young | At k times the capacity it admits k times the target before the oldest has aged. |
| Refuse only arrivals, and serve all that was admitted | The second of detection admits four seconds of work at five times the capacity, all of it abandoned by its turn. |
| A queue for each handler inside an entity | It reorders one client's calls to two methods. Equal *shares* of one queue give the same fairness. |
| Equal numbers of requests as shares | A poll of 10 ms would leave a hold of 50 µs a two-hundredth of the time. |
| **Equal shares of estimated work, in a queue that does not drain** | [Overload](../docs/overload.md) has the rule. |

The cost of a request is the time between the end of the previous first turn in its queue and the end of its own. That includes waits for a core, so no model of the host is needed.

## What it costs

- A level backlog cannot be told from that of a client with a hidden queue. So more than 128 callers that wait for their answers now get 429 if they keep a queue above
  `host.max_queue_ms`. Fewer are limited only by their timeouts, so a pool of up to 128 connections still hides its queue.
- A burst and an overload look alike while they arrive. Timely answers therefore stop for about a second at the start of an overload, and a burst that takes over 1.2 s to arrive counts as one.
- Owners no longer grant credits to forwarding nodes, so each forwarded refusal crosses the network.

## Wrong guesses

- The time of a backlog's peak was renewed whenever the backlog *equalled* the peak. A full pool of connections then always seemed to have just begun to drain. Seed 4 of
  `an_overload_keeps_its_goodput_and_leaves_no_backlog` found it.

## Broadcasts and fan-out

A confirmation woke all of a broadcast's sockets, or spawned all of a fan-out's calls, at once. They ran ahead of every other task of their event loops, and a broadcast that wrote nothing asked for
one quorum round per message. The outputs of a turn now share one round, and leave 128 at a time. Each step is a task of the scheduler, and the next begins when every
event loop has run a marker that follows the step's wake-ups. Running the sockets' futures inside the scheduler would account for their time exactly, but it loses tokio's cooperative budget, and was not built.
