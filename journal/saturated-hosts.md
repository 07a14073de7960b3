# Saturated hosts

## Problem

Rebalancing evened out the hosts' shares of the hash space, whatever their load. With skewed keys a host could stay saturated beside idle ones, unless it
had two hot entities. A rule for that must not destabilize a dense fleet in which every host is fairly busy, since each move delays calls and
makes a new standby download the partition.

## Choices

Only the chosen options were built. The others were rejected by calculation.

| Question | Chosen | Rejected |
|---|---|---|
| Signal | The idle time of the host's cores. It includes relay work, the kernel and other processes, and a receiver can be judged by it too. | Queue delay, which also rises for one slow entity or a slow relay, where no move helps, and says nothing about a receiver's spare capacity |
| Who decides | The saturated host asks, and the receiver grants each partition from its unreserved idle cores. It needs no new message, and none while no host is saturated. | A coordinator with all loads: every host would report all the time, and 40 coordinators would choose the same idle hosts. |
| Receiver | The partition's standby, which has the data | The idlest host, which would download the partition while the sender is saturated |
| What moves | The busiest partitions without a hot entity | The hot entity, which would saturate its next host in a busy fleet |
| Stability | Each move must leave the receiver below the threshold, or less busy than the sender by a tenth of the cores. | Only a threshold, which helps nobody when the mean is near it |

Optional moves had required 0.65 idle cores of any receiver. On four cores that is 84% busy, so rebalancing would have filled a relieved host up
to the threshold again. The headroom is now a fraction of the cores.

## One host among idle ones

One of nine 2-core machines owned 10,000 flights, with 3,000 holds a second on one and 3,000 over the others by a Zipf exponent of 0.8. Each row is one run
of 70 s of a draft of e602dc3, and both verified their holds.

| | Partitions moved | Failed calls | Hot p50 | Cold p99 |
|---|---|---|---|---|
| Without the rule | 0 | 13,175 | 4,842 ms | 22 s |
| With it | 14, in four rounds | 0 | 227 ms | 2.9 s, mostly before the first round |

## A saturated standby

A standby is chosen long before a failure, and was replaced only after 30 s without idle cores. A site's loss in those 30 s gave it more partitions.
Refusing whenever a host is saturated would be wrong in a cluster that is busy everywhere: the partitions would go to equally busy hosts without
their data. Asking the standbys for their load at the failure would put a round trip, or a dead standby's timeout, before each failover. A host
without idle cores therefore asks its relays for theirs every 2 s, and declines a failover's warm-up if most are half idle. The simulation's
site loss again spares a host that has been busy for 2 s.

## In a dense fleet

The first version failed its rehearsal on 16 hosts with 600,000 flights each ([the dense fleet](dense-fleet.md)). After the faults, calls to the flights of seven hosts
failed for up to 130 s, while a host that had been paused and two that had been cut off stood nearly idle. No move off a saturated host went to one of those three while it was idle.

| Cause | Change |
|---|---|
| A host accepted 2,500 entities a second, so one partition of 37,500 every 15 s. The rule dates from when a successor restored every entity. | A partition counts as at most 4,000 entities. |
| After its standbys had refused, a host tried one other host per round, and the rounds were up to 40 s apart. | Each round asks the 16 nearest hosts for their idle cores, and offers what a standby refuses to the least busy. |
| A host that had given a partition away accepted none for two minutes, even after it had lost all of them. | A new log ends that period. |

The three changes were measured only together, on 24 hosts. A paused host then had its load back about 40 s after it resumed. Those runs led to two more changes.

- **The threshold is 75% instead of 85%, and a dip of five points does not restart the delay.** Hosts that refused calls were only 83 to 87% busy, not
  counting steal time. The p99 was about 30 ms at 60%, and 50 to 130 ms at 73%.
- **A saturated host accepts no optional move.** One host refused calls for 50 s, and meanwhile accepted three partitions, because
  their senders had as few idle cores. Each claim also restarted its own delay, so it gave nothing away.

Not changed: the hosts whose standby has died all replace it with the next host of its site, which then follows about 60 partitions instead of 32.

## A host that loses CPU time

On [120 hosts](where-time-goes.md), one that lost two cores to its hypervisor needed 100 s to give a third of its partitions away. The target is 5 s.

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| What is idle? | The available fraction of the cores, less the running time. Further work loses the same share to steal time as the present work does. | The kernel's idle time. A host with 1.5 running and 1.5 stolen cores shows one idle core, and can get half of one. A stopped process sees idle cores. |
| How are pauses measured? | A thread sleeps for a random 10 to 30 ms, and counts a late wake-up if the sleep was interrupted, less its run queue delay. That costs 50 wake-ups a second. | An event loop's timers, which are also late because of the loop's own work. Every thread's `schedstat`, which is hundreds of files. Counting every late wake-up: a hypervisor may delay many and take little time, so all hosts would seem saturated. |
| When is the delay shortened? | When under an eighth of the cores is idle or runs low-priority work, or a saturated host's calls wait for 25 ms on average, for 1.25 s | Refusals, which begin only after 1.2 s. Late calls alone, which also follow one slow entity, where no move helps. CPU time alone, which was built first: one of eight virtual hosts queued calls for 300 ms with 16% of its cores idle. |
| How much moves? | All that restores the headroom, as far as receivers accept it. A host without idle time assumes that its calls need a quarter more than they get. | Four partitions, of the 16 or so that have a site's traffic |
| Which receivers may become saturated? | Only those of an exhausted host, after all others have refused | Standbys before idle hosts without the data. In the simulation, six standbys then passed partitions on in turn. |
| What is a partition's demand? | Its share of the calls, times the process's CPU time | Its share of the busy cores, which include the stolen ones and other processes |

A receiver's speed is not measured. A slower machine is busier at the same load, and each takes only one or two large partitions in a round.
Two rules had let a move saturate its receiver, which then passed it on: "about as idle as the sender" had no lower bound, and the receiver was checked only before the move.

**The cost** is a move's: the partition's calls wait for 0.22 to 0.38 s with an object store of 40 ms, and again when it returns to its site. A host under a competing load that takes all idle time gives all its busy partitions away.

`scripts/measure-faults busy-cores half-stopped` ran with one core for each of six hosts, once for each row. Builds at the lowest priority took all idle time, so every host was saturated and only urgent offers were accepted. An
otherwise idle machine was not available. The p99 is of all holds in each half second, and was 19 to 24 ms before the fault, or 35 to 45 ms at 17,000 holds/s.

| Fault; holds/s; the hosts' CPU time before | 29820c86 | With these changes |
|---|---|---|
| Stopped for half of each 20 ms; 17,000; 76 to 94% | No move. A p99 of up to 4.5 s, and never normal | The first round after 2.1 s, and three in all. A p99 of 50 to 130 ms, and 400 ms in a move |
| The same; 13,000; 57 to 78% | No move. 43 to 93 ms | The first round after 1.9 s, and three in all. 42 to 93 ms, and 360 ms in a move |
| Two busy loops; 13,000; 55 to 72% | No move. 25 to 46 ms | The first round after 2.3 s, and four in all. 20 to 27 ms from 4.5 s on, and 350 ms in a move |

The wrong guess was that half of the CPU time at 65% means an overload. A call costs less in larger batches, so such a host only adds 15 to 50 ms, and for some seconds its moves are the slowest calls.
The first round was complete after about 4 s. Of that, 1.0 to 1.6 s went into archiving the last seconds of the log. Starting that upload with the shortage was rejected, since a host near the threshold would write many small segments.
Two receivers at the highest rate each passed one partition on. The new build also had other changes that save CPU time, so not all of the first row's difference is due to the moves.

At first any exhausted host could saturate a receiver. Six healthy hosts at about 80% then moved four or five partitions in 37 s, in two runs, with a p99 of 25 ms. Judging receivers by a longer average
did not clearly help (four moves, and one at a lower load). Such offers now need a sender that is 95% busy or has late calls, and two further runs moved nothing.

**A full cluster gets no relief.** In the last run of the first row, the same rate took 80 to 91% of each core. No host accepted a partition until the load had ended, and holds took up to 22 s.

## Bulk loads

Six hosts with two cores of their own each created 175,000 to 325,000 flights, each in a closed loop of 512 calls. No host refused a call in any run. Each row has three runs.

| Build | Moves | Partitions on a host at the end | The first host's end | The last host's end |
|---|---|---|---|---|
| 94a2147a | 13 to 17 | 25 to 39 | 12.7 to 13.7 s | 20.9 to 22.3 s |
| The same with `cluster.saturation_percent = 100` | 0 | 32 | 11.8 to 12.9 s | 21.3 to 22.5 s |
| With the rule for bulk loads, and without link-time optimization | 0 | 32 | 14.5 to 15.5 s | 26.5 to 27.3 s |

The first two rows show that the moves gained about nothing. The third build is slower from its first host on, so only its moves are comparable.

| Option | Result |
|---|---|
| Move only while calls are refused | Rejected by reasoning. A host that has lost CPU time can queue ordinary calls for 300 ms without a refusal. |
| Back off after a round that left the host as busy | Rejected by reasoning. Each host's first round alone moves about half of its busy partitions. |
| **Move nothing while a quarter of the calls create entities and none is refused** | Chosen. A closed loop over existing entities still moves partitions. |

A first model in the fleet simulation had one closed loop for each site, which waits for its slowest host. There, moves shortened the load by 9 to 27%, with machines whose speeds differed by a tenth to a half.
The rule gives that up. That model charged a move only its stall, and neither its downloads nor its forwarded calls.
