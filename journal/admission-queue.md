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

- At first an overload refused every late request, and counted their work until then. Holds behind a flood of polls were refused with it.
- Congestion was detected after a quarter of any timeout, so a stall of milliseconds refused requests with tiny ones.
- The time of a backlog's peak was renewed whenever the backlog *equalled* the peak. A full pool of connections then always seemed to have just begun to drain. Seed 4 of
  `an_overload_keeps_its_goodput_and_leaves_no_backlog` found it.

## Broadcasts and fan-out

A confirmation woke all of a broadcast's sockets, or spawned all of a fan-out's calls, at once. They ran ahead of every other task of their event loops, and a broadcast that wrote nothing asked for
one quorum round per message. The outputs of a turn now share one round, and leave 128 at a time. Each step is a task of the scheduler, and the next begins when every
event loop has run a marker that follows the step's wake-ups. Running the sockets' futures inside the scheduler would account for their time exactly, but it loses tokio's cooperative budget, and was not built.

## Measurements

These are single runs of optimized builds without link-time optimization. The 32-core machine had a load average of 40 to 100 from other work, so only large differences count.

| Load | Before | After |
|---|---|---|
| Three times the capacity of a 0.5 ms method from one connection: timely answers from the third second on, as a share of capacity | 0.00 | 0.94 |
| The same, from 2 s after the end, as a share of the calls | 0.00 | 1.00 |
| Other entities' writes beside 20 broadcasts a second to 10,000 sockets on four cores: median and maximum, ms | 332; 1,983 | 16; 102 (14; 35 without broadcasts) |
| Broadcasts of those 200 that were not refused | 145 | 119 |

The first two rows are the admission queue's gain, and the others that of the steps. The next runs had only the new build, with a loop of 0.5 ms added to the hold and the read.

| Load | Result |
|---|---|
| `retry-storm` at 4,000/s on 200 connections, with a capacity of 806/s | 480 to 890 timely holds in each second, 690 on average. Failures ended within 2 s of the storm. The generator's lag had a p99 of 482 ms. |
| The same through nginx | 402 to 1,188, and 705 on average. Failures ended within 1 s. |
| 7,000 polls and 300 holds a second on one flight, with a capacity of 1,802/s | Every hold succeeded, with a median of 75 ms and 1,050 ms at most. 1,337 polls a second did. |
| 7,000 holds and 300 polls a second | Every poll succeeded, with a p99 of 97 ms. 1,431 holds a second did. |

## What remains

**A storm that saturates the event loops still has no timely answer.** With the plain hold at 36,000/s and three attempts, four loops that each got a third to a half of a core read about 40,000 requests a second.
The rest aged in the sockets, where no queue of ours sees them, and the backlog took 8 s to drain after the storm. The profile of a refusal is flat: of the owner's samples,
h2's frames have 30%, the route with its headers and error body 43%, and the admission 2%. So a host needs event loop time for every attempt. Three ideas were not built:

| Idea | Why not |
|---|---|
| Repeat a connection's last refusal for the same path without routing it | It saves at most half, and duplicates the rules on tokens and outcomes. |
| Read one lagging connection until it has caught up, and the others rarely | Some connections would be timely. But an innocent one that has once fallen behind would starve, and its pings with it. |
| Close a lagging connection | It discards the backlog at no cost, but makes the outcomes of all its calls unknown. |

## A site's loss at 70% CPU

`the_loss_of_a_site_at_70_percent_cpu_fails_no_call_to_the_survivors_entities` runs the production runtime on ten simulated hosts, with one attempt for each call. No call to a survivor's entity failed in three seeds, of which the test
keeps one. It passed when it was written, and was not run on the earlier design. The simulation charges CPU time only for turns.

The loaded machine could not hold real hosts at 70%. `site-death` on eight nodes of two threads each, with 10,000 slow holds a second, failed no call when a quarter of them died. But its p99 was 4 s before the
fault and 14 s after it, and the generator's lag had a p99 of 64 ms. At 17,345 a second the hosts were overloaded before the fault, and the only failures were the 36,443 calls that the generator did not send.

## On an idle machine

One run each on 32 idle cores, with six local nodes and the plain hold, whose capacity was 28,300/s. `peak` had a p99 of 13.9 ms.

| Load | Result |
|---|---|
| `retry-storm` at 90,000/s, four event loops for calls | No timely hold after the first second, normal after 8.5 s; cold p99 159 ms |
| The same with twelve | 3,000, 1,000, 2,000, 8,000 and 10,000 in its five seconds, normal after 1.3 s; cold p99 55 ms |
| 150,000 polls a second, four loops | Hot holds had a p99 of 539 ms, and cold ones 50 |
| `broadcast`, `fan-out`, `alarm-burst` | Cold p99 14.8, 17.4 and 28.4 ms |

So the default is now up to 16 loops. Each refusal also took the entity's inbox and queue locks four times, in competition with its turns. A thread now reuses its refusal of an entity's handler for 1 ms.
