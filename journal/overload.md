# Hosts that lack CPU

[One batching rule](log-batching.md#one-rule-instead-of-four) and [routing by partition](client-routing.md) have replaced this entry's batch interval and client timeouts.

## Problem

One-core hosts collapsed at 580 holds/s, the fleet needed a hand-set batch interval of 25 ms, and a starved machine caused a
needless failover ([runs](fleet-measurements.md)). On those virtual machines a packet costs about as much CPU time as a call.

## Fewer packets

Each direction between two nodes had its own connection, so every append and every acknowledgement drew a bare TCP
acknowledgement. Since 65bd481 a relay answers on the writer's connection, which by count makes a batch 10 packets instead of
20. Its gain was not measured by itself: the one attempt started its generators before the cluster was ready.

## The batch interval

One run on 16 two-core hosts at 600 holds/s each, with no added round trip, 10 s per row. Usage is the median host's.

| Interval | Cold p50, p99 in ms | Floor p99 | Idle cores | Replication thread running or runnable |
|---|---|---|---|---|
| 25 ms | 20.6, 42.2 | 7.6 | 1.20 | 9% |
| 10 ms | 12.5, 28.0 | 9.2 | 0.98 | 17% |
| 5 ms | 9.5, 24.4 | 11.3 | 0.71 | 31% |
| 2.5 ms | 9.8, 28.5 | 17.0 | 0.55 | 45% |
| 0.5 ms | 11.0, 36.9 | 26.4 | 0.43 | 54% |
| Multiplied by 1.5 while under 0.57 cores are idle | 9.9, 39.9 | 12.1 | 0.54 | 44% |
| The same, under 0.35 cores | 10.8, 35.3 | 20.1 | 0.43 | 56% |

The multiplying controller was never committed. A host's load comes largely from the logs that it relays, which its own
interval cannot reduce, so single hosts rose to over 20 ms for nothing. We had also assumed that queues grow only as idle time
nears zero; here they grew with 0.4 cores idle.

The interval is now proportional: 25 ms, times the shortage below 1.4 idle cores, times the replication thread's load. With
idle cores it is zero. At 880 hosts it settled at a median of 2.3 ms and at most 9.9 ms. It was not compared with the fixed
intervals in one run. Forwarded calls and their replies use the same interval, and a burst of them shares a write even at
zero. That part was not timed by itself.

## No failover from overload

200 processes on 10 saturated cores, with data in RAM, did not reproduce the needless failover, so its cause is not known.
A relay cannot tell a first long stall from a pause, which must be failed over. It can tell a writer whose messages were already
late. Since 7f9a30b each gap above a third of the lease period earns an allowance of silence, of up to four lease periods,
which is gone after 12 s. The first version granted six times the lateness. A test in which a host dies a second after a 450 ms
stall then missed its 2 s, so a first gap now earns half as much.

Raising the replication thread's priority was rejected, because it needs a privilege and does nothing for a saturated network.

In the run on 16 hosts, successors were saturated for 90 s, and only the three hosts that were paused or cut off lost their
logs. No run with the allowance removed was made, so its share in that result is not known.

## Clients

One timeout made a client avoid the owner for 30 s, which sent all its calls through other hosts. A timeout now counts as a
failure only if the node has answered nothing for 500 ms. This was not timed by itself.

## Open

A host that was overloaded by many cold entities admitted `host.max_requests` calls, which on two cores is 20 s of work. In the
run on 16 hosts, one such host's commits fell from 1,150 to 550 a second while retries and refusals took its cores.
[Admission](admission.md) is now bounded by queue time, and that entry lists what remains open.
