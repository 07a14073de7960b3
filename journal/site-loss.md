# The loss of a site, and the choice of successors

[Standbys](standbys.md) are now the first choice. This entry's choice of successors applies to partitions without a usable standby.

## Problem

A site's loss took 22 s at 880 hosts and 16 s at 88, against a target of 5 s. With three 2-core hosts per site, one host's failure
overloaded its site for good. [Fleet measurements](fleet-measurements.md) lists the runs. Each figure here is from one run.

## Causes

They come from the metrics and logs of the run on 880 hosts, and from two runs on 24.

1. **The object store's machines were saturated for 4 s.** 3,500 claims made 38,000 GETs. All were slow, so they drew 36,000 duplicates.
2. **The warm-up went to the dead site**, and reached live hosts only after a timeout.
3. **Every node connected to hundreds of others.** The median rose from 21 to 262 connections, each with a TLS handshake. All five relays
   wrote to all successors, each successor wrote back to all five, and any node with a waiting call asked a relay for the route.
4. **Successors were chosen by count**, and a site's partitions never left it. Two of seven sites got almost nothing.
5. **A hot flight waited twice in the queue of first calls**, before and after its restore, each time behind up to 3,000 cold flights.
   Its partition had an owner after 1.8 s, and it acknowledged nothing until 6.1 s.
6. **On two cores, the prefetch and the spills that it caused took up to a quarter of the CPU time** while calls waited.

## Roofline

For 11 of 88 two-core hosts, in seconds from the cut:

| Phase | Bound | Before | Now |
|---|---|---|---|
| Last log closed | 0.9: the lease, a seal and the slowest of 11 puts | | 0.98 |
| Last partition claimed | 1.2: the slowest of 352 puts | about 5 | 1.39 |
| First write | 1.5: the generator's 0.5 s to notice the fault, and its first timeout of 1 s | | 1.5 to 2 |
| Last write to one host's flights | About 2.5: 1,875 first calls on each of 16 successors, at about 0.5 ms each on one spare core | 16.4 | 3.2 |

The last two rows also bound one host's failover on these machines, which takes 2.4 s. The flights have a home site, so they are in only 16
of a host's 32 partitions. Twice as many partitions would save about 0.5 s, and double a cold start; it was not tried.

## Options

| Question | Chosen | Rejected, by calculation |
|---|---|---|
| Who knows spare capacity | The planner asks up to 40 candidates at the first suspicion. A reply also proves that the host is alive. | In each node's record: every node would receive every host's changes. |
| Who plans | The first live relay, which also closes the log | All five, as before: their plans would differ now. |
| Who knows partition sizes | The owner tells its relays, on the log's connection. | The manifests, which would put a GET before the plan |
| Simultaneous plans | Each dead host's candidates start at its own rank in every site, and only the busiest fifth is dropped. | A free choice of the idlest hosts, on which all plans would agree |
| Returning home | The receiver grants each partition, so several donors cannot overload it. | The donor's judgement |

Idle cores stand for capacity. They miss that one machine is half as fast as another, except that it is also less idle.

## What each step gained

Seconds until each of one failed host's 30,000 flights acknowledged a write. The load and the generator's retry policy never changed. Each
run had other machines, and each row includes those above it and other work on the cost of a call, so no change was timed alone.

| Hosts | Version | Destroyed | Paused | Site cut | Its last claim | Failed calls |
|---|---|---|---|---|---|---|
| 24 | 2e54a3c | 36 | never | never | | 16,173 |
| 24 | Causes 1 to 4 (45a5a90, b119fce) | 4.4 | 4.8 | 13.7 | 1.8 | 0 |
| 24 | Causes 5 and 6 (74ba7d0), paced returns, the first admission by queue time | 3.6 | 5.1 | 7.6 | 1.7 | 0 |
| 88 | 2e54a3c, with a ninth of the cut site's load | 3.9 | 3.6 | 16.4 | | 0 |
| 88 | a09e229 | 2.5 | 3.7 | 10.9 | 6.0 | 0 |
| 88 | With c18e007, **and 4 cores instead of 1 for each object store machine** | 2.4 | 3.6 | 3.2 | 1.4 | 0 |

In the fifth row one store machine was busy for 8 s, and it held an eighth of all keys. A byte crosses that stand-in's network three times.
The last row's gain is probably due more to the cores than to the commit. In the first 5 s of the cut, the three runs on 88 hosts sent 2,544,
1,241 and 246 duplicates for about 2,800 GETs, and the median node had 170, 89 and 63 connections.

In the simulation, whose store has request limits but no CPU, a site's loss at 2,400 hosts fell from 3.2 s to 1.6 s with b119fce.

## Workers for first calls

`pindb bench host-death --local --nodes 5 --max-size-kb 0`, so with four successors, on 10 dedicated cores with data in RAM. The cores are
saturated. With one worker a run took 2.16 s, and with two 1.97 s. The survivors' p99 was 97 and 56 ms in that pair, but 164 to 338 ms in
three longer runs with two workers, against 41 to 60 ms at c32c107 (2.4 to 2.6 s against 2.6 to 3.4 s). That difference is not explained.

The first version added a worker for every 640 waiting calls. The slowest of eight successors then got several, and with the full size mix on
20 cores the survivors' p99 was 147 ms against 59. One worker per 6,000 inherited entities (61f1b4e) gave 56 ms, and 1.92 s against 2.04.

## What failed

- Partitions first returned to any home host with 0.5 idle cores, all at once. A site that came back saturated its object store machine, and
  a host that had just become a successor was sent more, because its average lagged. Grants are now paced and suspended after a failover.
- A move that began while the store took 1 s per request stalled its calls for 4.7 s. The preparation now serves as a test.
- The first admission by queue time took a successor's backlog for an overload. It refused 17,000 calls in 10 s, and their retries kept
  the host saturated. a09e229 exempts that backlog.
- Charging the hedge credit for every overdue request fed on itself: without credit, more requests become overdue. Only a request whose
  duplicate did not help is charged.
- I took the hot flight's stall for page faults. Its host had fetched no page.

## Open

- The generator sends a retry to a random host, dead ones included, and doubles its timeout. That fits the last few hundred writes after a
  pause (3.0 to 3.6 s), and the calls of 7 s after a cut. It was not confirmed by changing the generator.
- When the cut site's partitions returned, holds took up to 15 s. No move took over 0.74 s, and most receivers had idle cores and almost no
  requests. The generator's connections from before the cut were probably still in TCP's retransmission backoff.
