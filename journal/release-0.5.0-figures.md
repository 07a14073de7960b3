# The figures of 0.5.0

Three versions ran in alternation, three times each, on an idle virtual machine with 32 cores (AMD EPYC). Its CPUs waited for the host's for 2 to 9 s in runs of 150 to 230 s. Each figure is the median, with the worst in parentheses.
Each version ran its own `pindb bench`, with [the manual's commands](../docs/performance.md#on-one-machine). In the faults, both had the new generator. Only the three-bucket layer changed after 435b9d7b.

| | First version, 7b5d03d3 | 0.4.0 | 0.5.0, 435b9d7b |
|---|---|---|---|
| Hot p99 at peak, ms | 16.6 (18.6) | 15.0 (15.1) | 13.3 (13.5) |
| Above the floor: hot; cold | 4.8 (6.0); 1.5 (2.0) | 3.1 (3.1); 2.7 (2.7) | 1.5 (1.6); 1.7 (1.9) |
| CPU per hold at peak, µs | 1,220 (1,238) | 859 (872) | 1,040 (1,040) |
| One flight: holds/s; µs | 13,044 (12,154); 420 (429) | 25,278 (24,000); 99 (99) | 34,038 (33,065); 70 (75) |
| Cached cold flights: holds/s; µs | | 74,001 (71,964); 211 (214) | 91,398 (89,629); 234 (234) |
| 208 holds/s on one of nine hosts, µs | | 2,680 (2,682) | 2,490 (2,559) |

The CPU time at peak and on cold flights is worse than in 0.4.0. The first buys the latency, by [faster pacing](light-load-pacing.md), and the second the rate, by [more threads](cold-call-contention.md).

| Fault: slowest hold; normal latency after, in s | 0.4.0 | 0.5.0 |
|---|---|---|
| Crash | 0.67 (0.72); 0.75 (1) | 0.54 (0.56); 0.5 (0.5) |
| Silent death | 0.95 (0.97); 1 (1.25) | 0.82 (0.88); 1 (1) |
| Owner and two relays | 1.10 (1.12); 1.25 (1.25) | 0.99 (2.3); 1 (2.25) |
| Site | 0.69 (0.69); 0.75 (0.75) | 0.77 (0.82); 1 (1) |
| Crash with one of three buckets down | Not supported | 0.97 (1.08); 1 (1) |
| Crash with the store at 2 s | 23.7 (24.4), and 30,152 (35,478) failed; 23.75 (24.75) | 6.5 (6.6); 7.5 (7.5) |
| One pause of 400 ms | 0.43; 0.5 | 0.42; 0.5 |
| Owner delayed by 300 ms | 0.32 (0.34); not within the run | 1.08 (1.17); 4.25 (4.25) |
| Owner stopped nine tenths of the time | 27.3 (27.5), and 882 (1,456) failed; not within the run | 8.1 (8.1); not within the run of 8 s |
| Three slow relays | 1.44 (1.45); not within the run | 1.44 (1.47); 2.5 (2.5) |
| Partial partition | 7.0 (7.2); not within the run | 0.71 (0.71); 0.75 (0.75) |

The repeatedly stopped owner was [normal after 2.5 s](slow-nodes.md) at 20 writes a second. At peak it gets more calls than it can run. Three further runs of d192b64c, alone and with 30 s of load, were normal after 9, 5 and 4 s.
The guess is that its move waits for its backlog; that was not traced.

## The targets

The figures with a slow sync, with Drizzle and of stale reads' latency are from three runs of eb9d48d3 alone.

| | Target | Figure | Result |
|---|---|---|---|
| T1 | Floor + 1.5 ms at peak | 1.7 (1.9) ms for cold flights | Missed by 0.2 ms |
| | The same with 1 ms for each sync | 1.8 (1.9) ms | Missed by 0.3 ms |
| | 25 ms on separate 2-core hosts | | Not measured |
| T2 | 80% of capacity in a storm; normal in 1 s; others + 10 ms | 41%; 1.0 (1.2) s; a p99 of 46 (52) ms | Missed; met at the median; missed |
| T3 | Stale reads: 1.5 ms, 25,000/s per core, 150,000/s on one entity | 4.2 (4.4) ms; 10,068/s; 150,000/s | Missed, missed, met |
| | Linearizable reads: the round trip + 1 ms | 13.3 (13.6) ms, with a floor of 11.8 | Missed |
| T4 | Death 1 s, crash 0.6 s, site 2 s, a bucket down 2 s, a slow bucket 7 s | See above, with 2,000 small flights | Met |
| | No failed call in a site's loss at 70% CPU | None among 120 hosts at [69%, steal time included](where-time-goes.md), in one run | Met in that run; the run before the fix had failures throughout |
| T5 | Normal within 5 s | 4.25, 2.5 and 0.75 s; a repeatedly stopped owner 5 (9) s or more | Missed for that owner |
| T6 | 400, 45 and 130 µs; uncached 1.5 times | 1,040, 70 and 234 µs; [2.1 times](sparse-pages.md) on an earlier commit | Missed |
| | 1,000 µs with 208/s on every host | | Not measured |
| T7 | 50,000/s; 30,000/s within floor + 10 ms | 34,038/s; 30,000/s is not sustained | Missed |
| | Drizzle: 3,000/s within T1; cold flights at twice the CPU time | Floor + 5.5 (5.7) ms, and 12,929/s at most; 1.2 times | Missed; met |
| T8 | 750 B to relays; 400 B uploaded; 2 PUTs per 1,000 | 831 and 803 B; 391 and 638 B; 1.91, on earlier commits | Missed; met only at peak; met |
| T9 | 8 million stored entities; 16 B for a name | [3.4 and 2.5 B](dormant-layers.md), with 4,000 active | Met, but 800,000 active ones beside them are not measured |
| | Level memory | 105.2 and 105.5 MiB in the last two thirds of [66 minutes with 132 faults](growth-with-age.md) | Met in one run of 44a564d7 |
| T10 | 8,400 holds/s on each of 120 hosts; $0.025 | [8,025 committed and 3.8% failed](../docs/capacity.md); $0.032 | Missed |
