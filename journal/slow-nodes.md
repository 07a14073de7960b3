# Slow hosts and relays

## Problem

Only silence and CPU usage moved a partition, and only 2 s without progress replaced a relay. An owner with 300 ms of network delay, one that was
stopped nine tenths of the time, and three relays with slow disks all stayed for as long as the fault lasted.

## Results

Nine nodes 10 ms apart on one machine, and 20 writes a second through a node that is no relay. The median before each fault was 23 ms, and no call failed.
Latency counts as normal from the first half second after which every median is below 100 ms. One run of 20 s each; the new build is a debug build.

| Fault | 0.4.0: slowest call; last median; load average | New: slowest call; normal after; load average |
|---|---|---|
| The owner's messages are delayed by 300 ms | 643 ms; 623 ms; 25 | 630 ms; 3.5 s; 38 |
| The owner stops for 270 of each 300 ms | 298 ms; 192 ms; 25 | 318 ms; 2.5 s; 27 |
| The owner stops for 450 of each 500 ms | 475 ms; 232 ms; 22 | 492 ms; 2.5 s; 27 |
| Three relays take 200 ms for each fdatasync | 1,026 ms; 658 ms; 18 | 980 ms; 2.0 s; 41 |
| The owner's disk does | 71 ms; 23 ms; 19 | 32 ms; at once; 59 |

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| Who measures? | The writer, from the heartbeats and acknowledgements that it has anyway. A healthy fleet sends no new message. | Relays: a constant delay does not change the gaps between heartbeats, so they cannot see it. Probes: they add syncs to idle disks. |
| Which statistic? | The suspect's lower tercile against its peers' upper ones | A mean or a maximum reacts to one pause. With medians on both sides, the first host to notice a general slowdown would blame itself. |
| What is a host's latency? | Its fastest relay's heartbeats | Its commits: large ones are slow on every host, so the load would be passed from host to host. |
| How does a host leave? | A probation that refuses moves | The state `draining` also leaves every ensemble, which shrinks them in a small cluster. A seal fails the calls in flight, and each measured hand-over finished without one. |
| When is a relay replaced? | Once the quorum needs a slow member | At once: each change copies the tail, and a distant relay lags during any large import. |
| How are a site's probations bounded? | A host is a candidate before it asks the others, and among candidates the lowest ids stay | An order by id alone is not exclusive: the lower id can begin while the higher one waits for its replies. |

The rejected options were reasoned about, not built. The writer's stall and lag timeouts stay. They are absolute, so they also cover four or five slow members,
and they decide when writes wait for the archive in a cluster of two sites.

## Wrong guesses

- **A suppressed heartbeat first counted with its own lateness.** A pause of 270 ms then gave samples of 280, 180 and 80 ms, and the lower tercile stayed
  below 100 ms. Neither paused owner was found. Each now counts with the whole pause, and one pause fills at most a third of the window.
- **A window of 3 s missed the target of 5 s.** In the simulated fleet, the host was found after 3 s, and two rounds of preparation took it 1.8 s. The real
  cluster needed 4.5 s. The window is now 2.4 s, a slow host prepares in one round, and each step wakes the next instead of being polled.
- **Jitter was to separate candidates that count each other.** A slow host's comparison lasts long, so they kept colliding while their backoff grew. Of three hosts
  that became slow together, two were on probation after 6.1 to 20.9 s in 40 seeds, and a scenario failed. With precedence by id, it takes 3.5 to 4.3 s.
- **A slow disk under the owner does not slow its writes,** since they wait only for other nodes' disks. It is found through the hosts that use the node as a relay.

## A stopped owner at peak load

At 3,300 holds a second, an owner that ran for 30 of each 300 ms was not normal within 8 s (`scripts/measure-faults paused-owner`). Each step that waits for a timer or a reply costs
it 300 ms, so the number of steps is what counts. Its debug log gave these times from the fault, on eight cores of a loaded machine.

| Build | Probation | Closing begins | The hot flight is served | Slowest hold | Normal after |
|---|---|---|---|---|---|
| 29820c86, one run | 1.8 s | 3.3 s | 9.9 s | 10.0 s | Never |
| A drain refuses calls on arrival, one run | 1.8 s | 3.0 s | 5.7 s | 5.1 s | 6.25 s |
| With the next three changes too, three runs | 1.8 s | 1.8 s | 3.3 to 4.2 s | 2.8 to 3.8 s | 3.75 to 4.5 s |
| The same, in seven later runs with other changes | 1.8 s | 1.8 s | Up to 9.0 s | 2.9 to 8.9 s | 4 to 6.25 s, and twice never |
| A drain waits only until a result is sent, six runs | 1.8 s | 1.8 s | 3.6 to 4.2 s | 3.4 to 3.9 s | 3.75 to 4.5 s |

- The host probes the object store when a third of its heartbeats are late, before it is a suspect.
- If all successors are seeded standbys, it closes its partitions while it asks them. One that refuses after all delays its partitions by a second move.
- Partitions that close later start their upload without waiting for the previous one's. That applies to every move.

The earlier guess, that the move waited for the backlog, was wrong: the backlog was refused within a second, but [the drain waited for later refusals](bugs/drain_waits_for_refused_calls.md).
Ending the log would need no step of the slow host. It was not built, because it fails the calls in flight, which a slow machine must not.
With the third build, a delayed owner was normal after 3.75 s, a pause of 400 ms moved nothing, and the slowest hold took 0.89 s through a silent death and 0.60 s through a crash, in one run each.
