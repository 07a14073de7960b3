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

## A storm of the plain hold

At 90,000 holds a second the idle machine gave 2,600 timely answers a second with four loops, and 7,700 with twelve. All of that was blamed on requests that age in the sockets. There were two causes.

The runs below are `retry-storm` with 200 cold flights on the loaded machine (load average 50 to 140), one run for each row. A script sampled the owner's request count, CPU time and unread socket bytes each second.
The hold's capacity there was 22,600 to 29,800 a second. The generator sent three attempts for most calls, and its lag had a p99 of 2 to 19 ms unless a row states it.

### Refusals looked like draining

With six loops at 36,000 calls a second, the owner kept up: 1,475 of 193,000 failed calls ended in a timeout. Yet no hold was timely from the second second to the fifth. The holds have a timeout of 2 s, so after 0.7 s
their queue was refused down to half of that. The flight's reads have the default of 30 s. An overload begins only if the backlog falls too slowly for the *longest* timeout, and the fall that the refusals had caused passed for draining for
seconds. Meanwhile each admitted hold waited a second. Without the reads, 2,500 to 3,500 holds were timely in each second, with a generator lag of 294 ms. The model had never mixed timeouts. A late period now counts its refusals as backlog.

### Equal shares of a saturated loop make every connection late

| Two loops for calls | Timely holds in seconds 2 to 5 | Cold holds' median, ms | Generator's lag, p99, ms |
|---|---|---|---|
| 36,000/s, before | 0, 0, 0, 0 | 665 | 899 |
| With the refusals counted | 0, 0, 0, 0 | 673 | 1,209 |
| With that and catching up one at a time | 4,649, 5,870, 4,693, 6,800 | 51 | 230 |
| 48,000/s, with the refusals counted | 0, 0, 0, 0 | 767 | 398 |
| With both | 4,694, 5,232, 4,721, 6,367 | 44 | 855 |
| 36,000/s, with catching up alone, at half the load average | 0, 0, 0, 0 | 23 (64 before) | 19 |

At 48,000/s the owner got 1.1 to 1.7 cores, and ran 4,000 to 7,400 holds a second with or without the change. So most of what it ran became timely, but that is a quarter of its capacity without a storm.
These runs took any empty socket for caught up. The time since a connection last caught up bounds the age of its requests. Unlike a receive timestamp or `FIONREAD`, it includes the client's send buffer, and works above TLS.

| Option | Result |
|---|---|
| A cheaper refusal alone | Not built. h2 has over half of a refusal's samples, so it at most doubles the rate at which goodput falls to zero. |
| Catch up one at a time, and route every call | Not built. The connection that catches up gets all spare time of its loop, so its stale calls would take most of the entity's share. |
| Refuse everything on a lagging connection | Not built. It refuses a proxy's other calls, and a client that never lets its socket run empty would get no answer. |
| Send GOAWAY | Not built. It would discard the backlog with known outcomes, which nothing else does. But a client must reconnect, and the manual promises that an overload closes no connection. |
| A longer `Retry-After` | It is already 1 s, and a plain client ignores it. |
| Take any empty socket for caught up | A log of the benchmark showed whole backlogs between two empty reads, so this seemed enough. Then the end-to-end test got no repeated refusal in one of three runs: with 3.6 MB in the sender's buffer, a receive buffer of 128 KiB was refilled by 93 KiB at a time, and ran nearly or wholly empty between. So only a small read counts. |

A paused connection's pings and other calls wait too, for up to a second for each connection ahead of it. The backlog must still be read after the storm. HTTP/1.1, batches and the connections between nodes have no such rule.

### Results, and what remains

These are timely holds in each second of the storm. The first three rows are from the idle machine, with both changes but with any empty socket taken for caught up. The others have the final code, at a load average of 16 to 25, where
`saturation` gave 36,500/s. The generator's lag had a p99 of 14 ms in the third row, and under 3 ms otherwise.

| Calls a second; loops for calls | Timely holds, thousands | Normal after, s | Cold p99, ms |
|---|---|---|---|
| 90,000; 4, idle | 5.1, 8.0, 11.7, 10.5, 15.9 | 6.3 | 137 |
| 90,000; 8, idle | 3.0, 6.7, 9.8, 10.0, 12.8 | 2.2 | 87 |
| 90,000; 16, idle | 2.1, 2.9, 7.3, 6.8, 7.5 | 1.7 | 103 |
| 48,000; 8, before both changes | 21.3, 0, 0, 0, 2.5 | 1.5 | 18 |
| 48,000; 8 | 20.0, 11.6, 21.7, 25.4; and 28.7, 11.2, 23.8, 27.4 | 0.4; 0.3 | 29; 28 |
| 90,000; 8 | 10.5, 14.4, 19.7, 17.8, 24.2 | 0.9 | 55 |
| 90,000; 16 | 9.1, 10.8, 21.3, 20.2, 24.1 | 1.3 | 57 |

Goodput no longer collapses, but it is under 80% of the capacity, and cold calls are delayed by more than 10 ms. The last second of each row is flattered, since its retries come after the storm. The first two include the detection.

Admission does not seem to refuse too much: in one loaded run, the fastest hold of each sampled 100 ms took over 30 ms, so the queue was not empty. The turns are slower. In that run the flight's slices moved among twelve threads,
ran for 56% of the time, and took about twice the CPU time per hold. At saturation one thread ran them for 98% of it. In an experiment, loops left the busy tasks to the workers that were awake. The third and fourth seconds then had 0 to 20% more timely holds in four pairs.
It was not kept, for lack of a test that a long turn on that worker cannot delay them. On the idle machine 15 generator threads, the loops and five other nodes also share 32 virtual cores, which was not separated from this.

### One worker for a busy entity

A worker that was woken for the flight usually found no task, because some loop had taken it meanwhile, and went back to sleep. Now the loops leave busy tasks alone until that worker has looked, and a worker leaves the
short tasks to the loops while they keep up. Only an idle worker is waited for, so a long turn cannot delay the flight. Three alternating runs on an idle 32-core machine, median and range:

| | Before | After |
|---|---|---|
| Timely holds in a storm of 90,000/s for 5 s, thousands | 47 (46 to 54) | 76 (70 to 80) |
| The same at 50,000/s | 73 (64 to 73) | 86 (83 to 87) |
| One flight at saturation, holds/s | 34,461 (33,240 to 36,904) | 39,110 (37,176 to 39,598) |
| 25,000 holds/s beside the rest of peak: p50; p99, ms | 122; 2,185 | 22; 161 |
| Cached cold flights at saturation, holds/s | 90,710 (87,841 to 91,280) | 83,304 (76,098 to 87,294) |
| Peak with 2,000 small flights: p99 above the floor, ms | 1.05 (1.03 to 1.12) | 1.30 (1.22 to 31) |

That version handed over after any backlog of 1 ms. The last two rows were worse, so the loops now wait for a worker only if the backlog lasts and few short tasks wait.
A later series with that rule, and other changes, gave 66,000 timely holds (63,000 to 75,000), 36,297/s at saturation, 85,969/s on cold flights, and 1.3 ms above the floor. It did not alternate with the others.

### The number of loops

`cold-saturation` took 167 and 170 µs per hold with 16 loops for calls, 181 and 152 with eight, and 167 and 175 with four. On the idle machine it took 289 µs with 16 and 291 with four. It has four connections, so further loops read nothing. The limit stays at 16.

## A small excess on one flight

At an offered 30,000 holds a second, a flight with a capacity just below that had a p99 of 3.4 s, and its host refused 22,000 calls a second. We suspected that admission refuses more than the excess. It does not:
`only_the_excess_of_a_small_overload_is_refused` serves 99% of the capacity at 1.05 to 1.3 times it, and passed when it was written. On the loaded machine, 22,000 and 30,000 offered holds gave 18,200 and 18,900 commits, both with a median of 88 ms, so the queue never ran empty.
The refusals were repeated ones: a successful retry earned the client two tokens, so its retries grew until half of all attempts failed. No rule of the host bounds the p99 of an open loop above its capacity.

| Option | Why not |
|---|---|
| Let a slowly growing backlog wait until its timeout | It has the better p99 for a few seconds. But a client with a hidden timeout then gets no timely answer, and a lasting excess ends in the same refusals. |
| Admit retries first | Every call is then refused once before it is served, which costs more refusals. |
| A `retry_after_ms` that grows with the overload | It at most divides the refusals by three, and delays the return to normal. |

One case did refuse too much. After a stall of 300 to 500 ms at 80 to 92% load, the backlog needs several seconds to drain. With timeouts of 1.5 to 3 s that counted as an overload, although no request came near its timeout.
An overload now needs a backlog that will not drain within 30 s, as it did for the default timeout.
