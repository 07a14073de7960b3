# The fleet after the work on speed and overload

## Questions

One machine has no steal time, no tunnels and no 600,000 flights for each host, so it cannot answer these:

1. Where does a 4-core virtual host spend its time at 8,400 holds/s over 600,000 flights, and does the fleet's script work with this version? Eight hosts are the smallest cluster in which each is a relay of five others, as in a fleet.
2. Do the changes that were measured on one machine gain as much on those eight hosts, in alternation with 0.5.0?
3. Do 120 hosts now serve 500,000 holds/s with a p99 within 15 ms of an idle hold's, and a million without a failure, also through the loss of a site? What breaks at a higher rate?
4. The machines of the full-size run spent twice as much on their network as those of 0.5.0's run. How does 0.5.0 do on these same machines?

All runs together took 440 core-hours. None lost a hold or gave a wrong answer. Every row is a single run, and the machines' speeds differ by up to a factor of 2.

## Eight hosts

Each had 600,000 flights and 8,400 holds/s. These builds had no link-time optimization. The first row had machines of its own.

| Build | Failed holds | Cold p50, p99 | Forwarded calls/s | The median host's busy cores; of those in the node |
|---|---|---|---|---|
| `29820c86`, before the work | 27% | 7.1 s, failed | 33,600 | 3.4; 2.5 |
| `80fd88a5`: clients stay on a slow owner, one loop for calls, less JavaScript | 0.1% | 35 ms, 8.1 s | 92 | 3.1; 2.1 |
| `c19beccf`: also the read queue and urgent moves | 2.0% | 66 ms, failed | 27 | 3.2; 2.2 |

The third row was worse than the second. Holds took 30 ms inside the node and seconds in its sockets, while 0.8 cores were idle: the single loop got 60 to 70% of a core beside the tunnel's threads.
So four cores have [two loops again](worker-wakeups.md#one-loop-or-two), and the client [sends fewer packets](client-write-pacing.md).
**Question 2 stayed unanswered.** The run of 0.5.0 began before the previous run's store had stopped, and failed.

The first profile showed the purge of free memory at 1.7% of the cores, and page faults at 2.2%. Live memory was above the purge target, so each 32 MiB of growth caused a purge, which interrupts every core.
The allowance is now an eighth of the live memory, and that thread fell from 0.032 to 0.002 cores at full size. Prefetching a small database's sparse pages only moved their cache misses: storage had 25.1% of the samples against 24.8%. It was not kept.

## The full size

All three runs shared their machines: 120 hosts with 4 cores in 8 sites, 28 store machines and 60 generators, with 72 million flights. The figures are those before the first fault.

| Build | Offered holds/s | Failed holds | Cold p50, p99 | Reads' p99 | Forwarded calls/s | µs per hold: node; host | Moves up to 115 s of load |
|---|---|---|---|---|---|---|---|
| `7bce26a2` | 501,600 | 54,523, all in the first 20 s | 22, 107 ms | 68 ms | 1,100 | 380; 626 | 2,250 |
| `7bce26a2` | 1,008,000 | 3.0%: 11% in the first 10 s, and 1 to 2% after a minute | 47 ms, failed | 168 ms | 3,300 | 249; 392 | 2,535 |
| 0.5.0 | 1,008,000 | 5.5%: 1% in the first 10 s, 10% after a minute, and 3.5% after two | 119 ms, failed | 6.0 s | 88,600 | 273; 411 | 152 |

With a site cut off for 30 s, no hold failed at 501,600/s. At 1,008,000/s, 7.6% failed during the cut and the 30 s after it.

## The table

It is of the run at 501,600/s, counted as in [the earlier table](where-time-goes.md#the-table). *Computing* is the node's process, and *sending* is all other busy time, most of it the virtual network.

| Phase | Limit, and how it is counted | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 0.2 s: an estimate of five round trips to the store | 6.1 s | 6.5 s | 6.7 s | 3% | 5% | 0% | 1% | 93%: for the other hosts | No tail |
| Creating the flights | 59 s: 480 cores at the nodes' measured CPU time | 128 s | 155 s | 173 s | 38% | 16% | 1% | 3% | 41%: for a closed loop, and for moves | Not steal time (0.04 to 0.2 cores). The guess is the 1,300 moves: 0.5.0 made 120, and took 86, 111 and 134 s |
| The same, until the standbys have them | The same | 142 s | 168 s | 196 s | 36% | 15% | 1% | 3% | 44%: the same. The store machines were 55% busy | The same |
| Load: a host's cold p99 in its median second | 10.7 ms: the round trip, a sync, and the way to the client | 44 ms | 61 ms | 126 ms | 39% | 27% | 2% | 4% | 28%: for calls, since the load is open-loop | Slower machines: each of the last 11 or its generator lost 0.3 to 1.7 cores |
| Reading 26 million flights back | 17 s: 480 cores at the nodes' measured CPU time | 31 s | 39 s | 46 s | 42% | 21% | 0% | 3% | 33%: for a closed loop | Not steal time (under 0.05 cores), and not traced |

| A hold on an idle flight, in ms | Total | Network and client | Queue | Restore | Code | Waiting for the relays and the response's turn |
|---|---|---|---|---|---|---|
| The limit | 10.7 | 0.4 | 0 | 0 | 0.02 | 10.3 |
| Typical | 22.1 | 4.8 | 0.6 | 0 | 0.2 | 16.5 |
| Mean of the slowest 1% | 84 | 37 | 8 | 0.1 | 0.6 | 37 |
| The same at 1,008,000/s | 140 | 49 | 47 | 0.5 | 0.6 | 43 |
| The same with 0.5.0 | 5,397 | 2,720 | 33 | 0 | 0.5 | 2,643 |

## What broke

- **A bulk load unbalanced the fleet.** Hosts shed partitions while they created their flights, and those then [returned to a few hosts](bugs/returning_partitions_accumulate_on_few_hosts.md). The load began with 7 to 69 partitions on a host instead of 32,
  which probably caused the early failures of both runs. That fix, and one for needless moves among busy hosts, came after these runs and have not run on many machines.
- **A million holds a second exceed this fleet.** The median host was 82% busy, and 90% of the hosts stayed below 3.5 busy cores even while they refused calls. Few had room for another's partitions. So the load was not raised further.

## What stands in the way

| Obstacle | Measurement | Next step, not tried |
|---|---|---|
| A hold costs the node 4.8 times its limit of 52 µs. | 249 µs, against 273 with 0.5.0. JavaScript fell by half, and [the handler](handler-cost.md), [the log and the archive](cost-after-commit.md) by under a tenth. Storage has a quarter of the owner's samples, and its profile is flat. | |
| The virtual network takes 1.2 of a host's 4 cores. | It follows the packets. Moves spread a client's flights over many hosts, so few calls share one. | Clients that send to their hosts in fewer, larger batches |
| Moves are frequent, and each delays its partition's calls by 0.2 to 0.4 s. | Five or six a second at 501,600/s, among 3,840 partitions. The standbys' downloads were 1,173 B for each hold, against 420 with 0.5.0 at twice the rate. | Measure with the later fixes. Tell a closed loop from a host that cannot keep up. |
| The tail follows steal time. | The load's row above | Dedicated cores |
