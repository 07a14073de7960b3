# The figures of version 0.2.0

This is what version 0.2.0 reported against the targets of its time. The runs lasted seconds, on one machine, and the load generator had
its own client. [Performance](../docs/performance.md) has today's targets, method and figures.

All figures are from an otherwise idle 32-core AMD EPYC virtual machine. Nine nodes 10 ms apart, the object store and the
load generator share its cores and its one disk. [benchmarks.md](../docs/internals/benchmarks.md) describes the workload and the timing, and
[Fleet measurements](fleet-measurements.md#results-on-separate-machines) has the figures for many machines.

The *floor* is the p99, in the same run, of a bare message to five relays, an fdatasync on each and the third reply. "+2"
means 2 ms above it. At peak it was 11.7 to 13.1 ms. Every run of pindb verified its holds and found none lost or wrong.

## Targets

`scripts/measure-targets CASE` runs a row. The table has the median and the worst of three runs of commit `bb9df23`, and
the median of the tag `baseline`, which ran two of the cases in alternation with it. The result judges the median. Runs are short: 12 s for
`peak`, 30 s for `archive`, and 3 to 6 s for the other loads. Unmarked latency cases have 30,000 cold flights of 50 KB to 1 GB and
start right after these are written. Cases marked † have 2,000 of 50 KB.

| | Figure | Target | Median | Worst | Result | Baseline | Case |
|---|---|---|---|---|---|---|---|
| T1 | Hold p99 at peak, hot / cold | +2 | +1.6 / +1.6 | +2.0 / +2.4 | met | +3.2 / +1.8 | `peak` |
| | p99.9, hot / cold | +10 | +5.4 / +4.3 | +5.4 / +4.6 | met | +6.8 / +6.2 | `peak` |
| | p99 with two slow relays, hot / cold | +2 | +0.2 / +0.5 | +2.0 / +1.6 | met | | `slow-relays`† |
| T2 | Cold p99 beside 30,000 holds/s on one flight | +5 | +4.1 | +4.3 | met | | `overload`† |
| | The same, sent through another host | +5 | +3.3 | +3.3 | met | | `overload-forwarded`† |
| | That flight's goodput | as in T7 | 19,384/s | 17,649/s | **missed** | | `overload`† |
| | Return to normal after that overload | 1 s | 0.63 s | 0.83 s | met | | `overload-end`† |
| | Cold p99 beside 100 MB commits | +5 | +2.0 | +2.5 | met | | `large-commit`† |
| | Cold p99 beside an index build | +5 | +1.4 | +1.8 | met | | `index-build`† |
| | Cold p99 beside an endless loop | +5 | +1.5 | +1.5 | met | | `endless-loop`† |
| | Cold p99 beside a database that is paged in | +5 | +2.3 | +2.8 | met | | `page-in`† |
| | Survivors' p99 while they restore a dead host | +5 | +6.4 | +11.9 | **missed** | | `host-death` |
| T3 | Read p99 on cold flights | 1 ms | 1.44 ms | 1.45 ms | **missed** | 1.60 ms | `peak` |
| | The same from a generator that does not sleep | | 0.40 ms | 0.47 ms | | | `peak-busy-poll` |
| T4 | From a host's death until all its entities have acknowledged a write | 2 s | 1.65 s | 1.97 s | met | | `host-death` |
| | The same for the 1 GB entity | 2 s | 1.29 s | 1.97 s | met | | `host-death` |
| | The same for all entities of a paused host | 2 s | 1.64 s | 2.64 s | met | | `host-pause` |
| | Failovers after a 400 ms pause | 0 | 0 | 0 | met | | `short-pause`† |
| T5 | Longest gap between acknowledged holds when a relay dies | 10 ms | 4.8 ms | 7.6 ms | met | | `relay-death`† |
| | Slowest hold in a planned move; no call failed or was retried | 500 ms | 314 ms | 324 ms | met | | `handoff`† |
| T6 | CPU per hold at saturation, all server processes | 100 µs | 95 µs | 112 µs | barely met | 449 µs | `saturation` |
| T7 | Holds on one flight | 20,000/s | 23,602/s | 20,659/s | met | 11,280/s | `saturation` |
| T8 | Object store PUTs per 1,000 writes at 208 writes/s, without padding | 2 | 1.27 (one run) | | met | | `archive` |
| T9 | Memory and file descriptors per idle entity, from 30,000 to 120,000 | 1 KB, 0 | 0.55 KB, 0 (one run, without LTO) | | met | | `memory` |
| | The host's highest resident size, the bulk load included | 1,024 MiB | 905 MiB | 924 MiB | met | over 1,273 MiB | `peak` |

- T6 and T7 vary with the machine's other tenants. In the [comparison with peers](#beside-the-peers), T6's median was 104 µs.
- In `host-death` the floor itself rises to between 17 and 21 ms, since all successors share one disk. A further run, at `87bd962`, took 2.23 s,
  and one node reached 1,137 MiB in it.
- Latencies include the generator and the loopback connection, which the floor does not. The two rows of T3 differ only in the
  generator's own wake-ups. A call to a server that does nothing has a p99 of 0.9 to 1.4 ms.
- At peak the servers use about 1,800 µs of CPU per hold, against the baseline's 1,150, largely for polling.

## Through a fault

One run each of `pindb bench relay-death` and `host-death`, with `--local --warmup 1 --duration 6 --timeline-interval-ms 250` and
the full size mix, at `bb9df23` without LTO. Each cell is the p99, in ms, of the holds that started in those 250 ms. The fault is at 0.

| Start, s | −0.5 | −0.25 | 0 | 0.25 | 0.5 | 0.75 | 1 | 1.25 | 1.5 | 1.75 | 2 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Relay's death: hot | 17 | 15 | 14 | 16 | 16 | 17 | 16 | 17 | 15 | 16 | 19 |
| Relay's death: cold | 17 | 15 | 14 | 17 | 15 | 18 | 16 | 16 | 17 | 16 | 18 |
| Host's death: hot | 12 | 1,237 | 1,262 | 1,122 | 750 | 510 | 272 | 157 | 21 | 14 | 14 |
| Host's death: cold | 13 | 979 | 1,004 | 827 | 541 | 291 | 137 | 94 | 27 | 13 | 13 |
| Host's death: other hosts | 14 | 14 | 14 | 34 | 16 | 20 | 46 | 47 | 35 | 13 | 14 |

The lease takes the first 750 ms of that failover. The hot flight acknowledged a write after 1,235 ms, and every flight of 250 KB, 5 MB,
1 GB and 50 KB had done so after 1,283, 1,343, 1,455 and 1,667 ms.

An idle 1 GB database is paged in with four reads at a time, which takes about 45 s (calculated).

## Other kinds of call

`pindb bench matrix --local --entities 5000` at `3f48220`, one run of 2 s per case, built without LTO. Unlike the figures above, the
cluster and the generator shared 10 cores of a busy machine, with the nodes' files in memory; such runs vary by 20%. Latency is at
500 calls/s, and the rate and the CPU time of all server processes are with 1,024 clients; for 1 MB, at 20 calls/s and with 16 clients.
Calls go to one entity unless they are cold.

| Call | p50 / p99, ms | Calls/s | CPU per call, µs |
|---|---|---|---|
| Hold, hot | 11.6 / 12.8 | 29,813 | 117 |
| Hold, cold | 11.5 / 12.6 | 51,800 | 110 |
| Hold, from the spill files¹ | 11.5 / 12.6 | 35,710 | 217 |
| Hold, from the object store² | 55 / 165 | 2,672 | 2,174 |
| Read, hot | 0.9 / 1.8 | 90,998 | 38 |
| Read, cold: cached pages, but no instance | 0.8 / 1.8 | 67,972 | 71 |
| Read, from the spill files¹ | 0.8 / 1.9 | 80,604 | 70 |
| Read, from the object store² | 41 / 152 | 2,482 | 2,030 |
| Retried hold | 0.9 / 1.9 | 84,992 | 49 |
| Declined hold, which stores its idempotency key | 11.7 / 13.4 | 47,490 | 99 |
| Creation of an entity | 11.9 / 13.4 | 33,612 | 214 |
| Ledger: entry | 11.8 / 13.2 | 43,138 | 93 |
| Ledger: list of 20 | 1.4 / 6.3 | 30,892 | 85 |
| Full-text index: insert | 13.2 / 17.9 | 16,714 | 199 |
| Full-text index: search | 0.9 / 3.2 | 22,728 | 102 |
| SQL over HTTP: insert | 12.0 / 14.4 | 36,309 | 116 |
| SQL over HTTP: select | 1.1 / 4.8 | 78,962 | 46 |
| 100 B write | 11.8 / 13.0 | 44,448 | 91 |
| 100 B read | 0.8 / 1.6 | 79,469 | 40 |
| 100 B write, forwarded from another site | 22.2 / 23.8 | 32,836 | 159 |
| 100 B read, forwarded from another site | 11.6 / 12.9 | 52,270 | 95 |
| 100 B write, right after loading 1 GB | 11.7 / 13.1 | 40,838 | 118 |
| 100 B read of that database | 0.8 / 1.9 | 76,724 | 49 |
| Wallet deposit | 11.9 / 15.2 | 48,886 | 72 |
| The same with `security.client_tls=always` | 11.4 / 12.5 | 54,906 | 61 |
| The same in Rust³ | 11.3 / 12.4 | 61,086 | 58 |
| Wallet balance | 0.8 / 1.8 | 99,316 | 38 |
| The same with `security.client_tls=always` | 0.6 / 1.5 | 108,123 | 33 |
| The same in Rust³ | 0.5 / 1.3 | 101,790 | 36 |

| 1 MB | Write p50 / p99, ms | Writes/s | CPU, ms | Read p50 / p99, ms | Reads/s | CPU, ms |
|---|---|---|---|---|---|---|
| Text in JavaScript | 20 / 25 | 109 | 31 | 4.3 / 7.9 | 795 | 2.9 |
| A blob in JavaScript | 22 / 30 | 112 | 29 | 5.4 / 8.0 | 486 | 3.1 |
| Text in Rust³ | 20 / 24 | 147 | 24 | 4.8 / 8.6 | 620 | 4.1 |
| Text in SQL over HTTP | 20 / 25 | 104 | 25 | 3.5 / 14 | 900 | 2.9 |
| Text, forwarded from another site | 31 / 38 | 122 | 28 | 15 / 17 | 822 | 3.3 |

The archive's backlog limits 1 MB writes, and the excess gets 429. Three quarters of their CPU time go to five relays and the archive.

1. With `--set host.cache_mib=16`. A disk would add its read time.
2. With `--entities 20000 --set host.cache_mib=16 --set host.spill_mib=256`, so that about a quarter of the flights are cached. At
   saturation a fifth of the calls got 503, because restores filled so small a cache between two evictions, which run once a second.
3. With `--native-binary` and the build of `examples/native-entities`.

## Beside the peers

`scripts/compare-peers` with PostgreSQL 18 and workerd 2027-01-01: holds with idempotency keys, and reads, on 1,001 flights.
Figures are medians of three runs in alternation, with their ranges, and pindb is at `87bd962`. The plot's other loads are single runs.

| | Hold p99 at 3,300/s, ms above the floor | Read p99 beside those holds, ms | Holds/s on one flight | Least CPU per hold, µs |
|---|---|---|---|---|
| pindb | 1.40 (0.99 to 1.87) | 1.06 (0.90 to 1.19) | 23,072 (22,091 to 25,459) | 104 (93 to 106) |
| PostgreSQL, early lock release | 2.15 (1.91 to 519) | 0.91 (0.86 to 0.99) | 6,301 (6,215 to 6,711) | 670 (655 to 701) |
| PostgreSQL | above its capacity | 0.57 at 55 holds/s | 81 (81 to 82) | 631 (627 to 642) |
| workerd, unreplicated | above its capacity | 27 at 1,100 holds/s | 1,885 (1,751 to 2,005) | 389 (374 to 460) |
| workerd, cluster | above its capacity | 7.9 at 1,100 holds/s | 1,900 (1,895 to 1,960) | 896 (877 to 903) |
| pindb's advantage over the best peer at that load | 1.5× (goal: 2×) | 0.9× (goal: 2×) | 3.7× (goal: 2×) | 3.7× (goal: 7×) |

The generator's wake-ups are a large part of the first two columns. `--busy-poll` removes them for every system:

| With `--busy-poll` | Hold p99, ms above the floor | Read p99, ms |
|---|---|---|
| pindb | 0.42 (0.39 to 0.56) | 0.42 (0.42 to 0.44) |
| PostgreSQL, early lock release | 1.21 (1.20 to 1.36) | 0.66 (0.65 to 0.69) |
| pindb's advantage | 2.9× | 1.6× |

A hold's p50 at 3,300/s is 11.5 ms in pindb and 12.0 ms in PostgreSQL. With early lock release, readers can see holds that are not yet
replicated; in pindb they cannot. Over 1,000 flights, one pindb host commits 89,137 holds/s at 198 µs each (one run), and PostgreSQL with 256
connections 17,606. An idle workerd object takes 275 KB and three file descriptors.

![p99 latency against offered load](release-0.2.0/latency.svg)

The plot's data is in [measurements.csv](release-0.2.0/measurements.csv).
