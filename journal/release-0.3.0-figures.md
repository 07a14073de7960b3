# The figures of 0.3.0

These were the manual's tables for 0.3.0, whose reads correspond to `host.quorum_reads = false`, against the targets of that release.

## On separate machines

The table compares 0.3.0 (commit `d9a299b`) with 0.2.0 (`70c0a7b`) on nine 2-core hosts. A figure is the median of three runs, unless it has no worst run.
Every run verified its holds and found none lost or wrong. In 0.3.0 no call failed, except for the excess calls of the overload.

| | Figure | Target | 0.2.0 | 0.3.0 | Its worst run | Result | Case |
|---|---|---|---|---|---|---|---|
| T1 | Hold p99 at peak, hot flight | 30 ms | 73 ms | 25 ms | 26 ms | met | Peak |
| | The same, cold flights | 30 ms | 36 ms | 23 ms | 25 ms | met | Peak |
| | Hot flight, after ten minutes of peak | 30 ms | 588 ms | 29 ms | | met | Long peak |
| | Cold flights, after ten minutes of peak | 30 ms | 61 ms | 27 ms | | met | Long peak |
| T2 | Cold p99 beside 30,000 holds/s on one flight | T1 + 10 ms | 59 ms | 73 ms | 74 ms | **missed** | Overload |
| | The host's goodput meanwhile | 90% of capacity¹ | 7,042/s | 16,143/s | 14,951/s | | Overload |
| T4 | Slowest call through a silent death | 1 s | 22.3 s | 0.91 s | 0.96 s | met | Death |
| | Until all 30,000 flights are written after it | 2.5 s | 18.5 s | 2.0 s | 2.9 s | met | Death |
| | Hold p99 of the survivors' own flights in that minute | 30 ms | 67 ms | 32 ms | 38 ms | **missed** | Death |
| | Slowest call through a pause without end | 1 s | 25.2 s | 0.89 s | 0.93 s | met | Pause |
| | Until all are written after it | 2.5 s | 25.8 s | 2.4 s | 3.3 s | met | Pause |
| | Slowest call through a process crash | 0.6 s | 20.6 s | 0.63 s | 0.85 s | **missed** | Crash |
| | Until all are written after it | 2.5 s | 20.0 s | 1.6 s | 1.8 s | met | Crash |
| | Slowest call through the loss of a site, whose two hosts share the flights | 2 s | 10.2 s | 0.91 s | 1.14 s | met | Site |
| | From a death until a flight with 2.6 million holds has a p99 below 100 ms | 2 s | | At most 2 s | | met | Late death |
| | In that run: the slowest hold; until all are written | 1 s; 2.5 s | | 1.7 s; 4.4 s | | **missed** | Late death |
| | Failovers after a 400 ms pause² | 0 | | 0 | 0 | met | Short pause |
| | Slowest call through a death, with the object store at 1 s per request² | | 6.9 s | 4.7 s | 4.9 s | | Slow store |
| T5 | Slowest hold in a planned move³ | 300 ms | 340 ms | 256 ms | 272 ms | met | Rolling restart |
| | From SIGTERM to exit³ | 2 s | 3.2 s | 1.2 s | 1.3 s | met | Rolling restart |
| | From a restart of all nodes to normal latency⁴ | 5 s | 18.0 s | 3.3 s | 3.3 s | met | Full restart |
| T7 | Holds on cold flights, with a 4-core owner | 30,000/s | 14,997/s | 24,960/s | 19,060/s | **missed** | Saturation |
| T8 | Batches sent to all relays per hold⁵ | 2 KB | | 1.66 KB | | met | Long peak |
| | Uploaded per hold⁵ | 1 KB | | 0.78 KB | | met | Long peak |

1. The flight's capacity on that owner was not measured, so this row has no result.
2. On six hosts, with 3,000 flights of 50 KB.
3. Each run's figure is the median over nine hosts, which get SIGTERM 4 s apart. The slowest single move took 512 ms, and the slowest exit 2.9 s.
4. Until the first second in which each 250 ms has a hot and a cold p99 below 100 ms.
5. In the eleventh minute of peak. The target is for 30 minutes, which [a slightly earlier build](archive-interference.md#fewer-bytes) met.

- **T1 is met narrowly, and not on every machine.** Its two owners lost almost no time to the hypervisor. On owners that did, and in a
  [run of 30 minutes](archive-interference.md#short-bursts), the p99 was above 30 ms. Give a flight of 3,000 holds/s a host with four cores.
- A minimal server without page deltas, idempotency keys or archiving had a p99 of 16 ms on the machines of the first row.
- **Overload of one flight delays the others more than in 0.2.0,** while the host commits over twice as many holds.
- After a death, pause or crash, the generator writes to all 30,000 flights as fast as it can, beside the peak load.

### Through a fault

Each cell is the p99, in ms, of the holds that were scheduled in the 250 ms from that many seconds after the fault. It is the median of the runs above.

| Silent death | −1 | 0 | 0.5 | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 10 | 12 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Hot flight, 0.2.0 | 614 | 9,372 | 10,289 | 9,765 | 8,782 | 7,799 | 6,783 | 5,800 | 4,719 | 1,163 | 206 | 27 | 18 |
| Hot flight, 0.3.0 | 23 | 762 | 643 | 399 | 42 | 26 | 30 | 29 | 30 | 27 | 46 | 28 | 24 |
| Cold flights, 0.2.0 | 56 | 10,486 | 17,564 | 14,615 | 15,860 | 15,270 | 13,828 | 11,796 | 12,255 | 9,044 | 7,078 | 6,160 | 2,605 |
| Cold flights, 0.3.0 | 23 | 750 | 479 | 122 | 45 | 19 | 26 | 25 | 30 | 22 | 24 | 24 | 19 |
| Other hosts' flights, 0.2.0 | 23 | 18 | 48 | 38 | 25 | 21 | 38 | 39 | 295 | 42 | 69 | 66 | 95 |
| Other hosts' flights, 0.3.0 | 17 | 18 | 21 | 94 | 33 | 21 | 22 | 32 | 32 | 22 | 30 | 25 | 22 |

| Restart of all nodes | −1 | 0 | 0.5 | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 10 | 12 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Hot flight, 0.2.0 | 44 | 8,585 | 10,158 | 8,454 | 4,555 | 4,588 | 4,145 | 3,932 | 3,523 | 3,539 | 2,638 | 1,196 | 68 |
| Hot flight, 0.3.0 | 30 | 2,687 | 2,228 | 1,647 | 922 | 124 | 29 | 23 | 28 | 22 | 24 | 45 | 24 |
| Cold flights, 0.2.0 | 38 | 13,173 | 11,993 | 10,748 | 11,272 | 8,061 | 8,454 | 8,454 | 7,602 | 5,669 | 3,932 | 1,876 | 705 |
| Cold flights, 0.3.0 | 26 | 2,638 | 2,228 | 1,786 | 877 | 78 | 30 | 23 | 30 | 23 | 23 | 41 | 23 |

### By rate and cores

Each cell is one run of 6 s with holds on 2,000 small flights: the p99 in ms, and the CPU time per hold over six hosts in µs. The owner's process was confined to that many
cores of an 8-core machine, so its virtual network could use the others.

| Holds/s | 1 core | 2 cores | 4 cores | 8 cores |
|---|---|---|---|---|
| 100 | 19; 4,572 | 17; 4,311 | 18; 4,805 | 16; 4,733 |
| 300 | 17; 2,487 | 15; 2,530 | 18; 2,667 | 16; 2,748 |
| 1,000 | 18; 996 | 20; 1,126 | 19; 1,294 | 19; 1,298 |
| 3,000 | 25; 349 | 22; 420 | 20; 509 | 21; 501 |
| 10,000 | | 32; 163 | 24; 224 | 21; 244 |
| Holds/s at saturation | 10,688 | 20,933 | 30,290 | 44,350 |

### Method

Each case had eleven virtual machines of its own: nine hosts with 2 cores and 8 GiB, 10 ms apart, a 2-core object store that answered in 40 ms
(p99 200 ms), and a 4-core generator (8 cores for overload and saturation). The machines' speeds differ by up to a factor of 2, so compare
the builds within a row, not the rows. Their network is a tunnel that uses the same cores. The hypervisor took at most 0.01 cores from the owner (steal time) in the peak runs
of 0.3.0, and up to 0.24 in the other runs without a fault. A bare quorum write on the idle cluster of the first row had a p99 of 11 ms.

The builds alternated on the same machines. Settings were the defaults, except that `cluster.saturation_percent` was 100, so that the owner
could not move flights to idle hosts. The load came from 0.3.0's `pindb bench` through the Rust client, without TLS.
It was open-loop, and a failed call counts as infinite latency. Each run began right after its 3 GB of flights were written, and measured 60 s after a
warm-up of 10 s. A fault came 20 s into that minute. [`scripts/compare-builds`](../docs/internals/benchmarks.md#comparing-builds-on-separate-machines) runs a case:

```sh
scripts/compare-builds ... --build new/pindb --build old/pindb --bench-binary new/pindb ARGUMENTS --floor-rate 0 --timeline-interval-ms 250
```

| Case | `ARGUMENTS` |
|---|---|
| Peak | `peak` |
| Long peak | `--warmup 600 peak` |
| Overload | `overload` |
| Death, Pause, Crash | `--fault death external-failover`, or with `pause` or `crash` |
| Site | `--hosts-per-site 2 --failed-hosts 2 --fault death external-failover` |
| Late death | `--warmup 880 --fault death external-failover` |
| Short pause | `--warmup 5 --duration 15 --fault short-pause peak --entities 3000 --max-size-kb 50` |
| Slow store | `--warmup 15 --duration 30 --store-latency-ms 1000 --fault death external-failover --entities 3000 --max-size-kb 50` |
| Rolling restart | `--fault rolling-restart peak` |
| Full restart | `--fault restart-all peak` |
| Saturation | `cold-saturation` |
| By rate | `--warmup 3 --duration 6 archive --cold-rate RATE --entities 2000 --max-size-kb 50` |

The [journal](separate-machines.md#the-second-comparison) lists every run. [The dense fleet](dense-fleet.md#latency-and-faults) has T10, the target for a whole fleet.

## On one machine

Nine nodes 10 ms apart, the object store and the generator shared an otherwise idle 32-core AMD EPYC virtual machine. The same two builds alternated three times, and each
ran its own `pindb bench CASE --local`, so a difference may come from the client as well as from the server. A cell is the median, with the worst run in
parentheses. "+2" means 2 ms above the *floor*, which is a bare quorum write's p99 in the same run.

| | Figure | Target | 0.2.0 | 0.3.0 | Result | Case |
|---|---|---|---|---|---|---|
| T1 | Hold p99 at peak, hot flight | +2 | +1.4 (+1.9) | +2.5 (+2.7) | **missed** | `peak` |
| | The same, cold flights | +2 | +1.1 (+1.9) | +1.8 (+2.3) | met | `peak` |
| T2 | Cold p99 beside 30,000 holds/s on one flight, ms | A rise of 10 | 18.6 (20.3) | 15.1 (15.3) | met | `overload` |
| | That flight's goodput, per second | 90% of T7 | 16,342 (14,770) | 20,290 (20,007) | **missed** | `overload` |
| T3 | Cold read p99, ms | 1 | 1.8 (2.0) | 1.5 (2.2) | **missed** | `peak` |
| T5 | Longest gap between holds when a relay dies, ms | 10 | 6.5 (6.5) | 4.5 (6.2) | met | `relay-death` |
| T6 | CPU per hold over all servers at peak, µs | 600 | 1,814 (1,866) | 646 (767) | **missed** | `peak` |
| | The same at 208 holds/s | 1,750 | 2,264 (3,423) | 2,870 (2,909) | **missed** | `archive` |
| | The same at saturation | 60 | 116 (123) | 83 (105) | **missed** | `saturation` |
| T7 | Holds on one flight, per second | 30,000 | 20,877 (18,954) | 29,548 (23,942) | **missed** | `saturation` |
| T8 | PUTs per 1,000 writes at 208 holds/s | 2 | 1.29 (1.59) | 0.96 (0.98) | met | `archive` |
| | GETs per second at that load, all nine nodes | 2 per host | 1.4 (1.4) | 2.2 (2.4) | met | `archive` |
| T9 | Bytes of memory per idle entity | 1,000 | 555 (615) | 333 (559) | met | `memory` |

| Case | Options |
|---|---|
| `peak` | `--warmup 3 --duration 20` |
| `saturation` | `--warmup 1 --duration 7` |
| `archive` | `--max-size-kb 0 --warmup 2 --duration 30` |
| `memory` | `--duration 25 --set host.cache_mib=16`, on a busy machine |
| The others | `--entities 2000 --max-size-kb 50 --warmup 1 --duration 5` |

T9's 10 KB per entity in an `await` was [missed by an earlier build](javascript-isolates.md), and was not measured again.
