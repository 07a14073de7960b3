# The cost of the fixes in 0.6.0

Release builds of 0.5.0 (`595e0285`) and of `da79741e` ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). That commit has the fixes of instances, answers,
messages, storage and memory, but not the corrections after their reviews. Each figure is the median, with the worst run in parentheses. No run lost a hold or failed a call.

| `pindb bench ARGUMENTS --local` | Figure | 0.5.0 | `da79741e` |
|---|---|---|---|
| `peak --warmup 3 --duration 12` | Floor's p99, ms | 11.80 (11.94) | 11.86 (11.91) |
| | Hot flight's p99 above it, ms | 1.33 (1.80) | 1.74 (2.00) |
| | Cold flights' p99 above it, ms | 1.66 (1.88) | 1.78 (1.94) |
| | CPU time per hold, µs | 997 (1,016) | 1,023 (1,048) |
| `saturation --entities 10 --max-size-kb 0 --warmup 2 --duration 4` | Holds per second | 29,908 (29,580) | 30,956 (30,825) |
| `cold-saturation --entities 5000 --max-size-kb 0 --warmup 2 --duration 4 --set host.cache_mib=2048` | Holds per second | 87,638 (85,467) | 89,419 (86,365) |
| | CPU time per hold, µs | 226 (230) | 227 (228) |

Every median but one lies within the range of 0.5.0's runs; the CPU time at peak is 2.7% higher. The hot flight's p99 may have risen by 0.4 ms, which three runs cannot tell from noise. No fix was timed alone.

## After the work on speed and overload

The same method, with `d119e66d`. Its runs had more steal time: 6.5 s in each run of 150 s, against 2.4 s. No run lost a hold, and no call failed outside the storm.

| Load | Figure | 0.5.0 | `d119e66d` |
|---|---|---|---|
| Peak | Hot flight's p99 above the floor, ms | 1.58 (1.66) | 1.70 (1.82) |
| | Cold flights' p99 above it, ms | 2.05 (2.10) | 1.71 (1.80) |
| | CPU time per hold, µs | 988 (1,007) | 1,027 (1,067) |
| One flight at saturation | Holds per second | 35,659 (34,146) | 33,562 (28,822) |
| | CPU time per hold, µs | 65 (67) | 74 (79) |
| One flight, offered 30,000/s | Holds per second | 24,104 (22,789) | 26,699 (25,447) |
| | p99, s | 4.5 (5.0) | 3.7 (3.8) |
| Cold flights at saturation | Holds per second | 94,924 (91,857) | 98,468 (98,244) |
| | CPU time per hold, µs | 223 (229) | 178 (183) |
| 8,000 cold holds/s, owner on 4 cores | CPU time per hold over all servers, µs | 232 (235) | 216 (228) |
| Retry storm | Timely holds, % of saturation | 42 (37) | 39 (36) |
| | Cold flights' p99, ms | 50 (54) | 40 (48) |
| The owner crashes | Slowest hold, ms | 542 (709) | 638 (686) |
| It dies silently | The same | 808 (809) | 859 (866) |
| A site is lost | The same | 633 (746) | 695 (713) |
| The owner is stopped nine tenths of the time | The same | 7,930 (8,405) | 2,339 (2,410) |

One flight's CPU time and the failovers got worse, for reasons that were not traced. The storm's share did not move, although [a host with two cores](read-queue.md) gained much.
With 32 cores the loops keep up, so that storm is limited by admission and the flight's worker, which was inferred and not profiled.

## After the fixes at the system's limits

0.5.0 against `9b4aa5ee`, alternately on 32 cores: the median (worst) of five runs, and of ten crashes. No hold failed or was wrong. Two runs of 0.5.0 and one of `9b4aa5ee` had 113 to 180 s of steal time.

| Load | Figure | 0.5.0 | `9b4aa5ee` |
|---|---|---|---|
| Peak | Hot p99 above the floor, ms | 2.60 (4.04) | 3.41 (4.19) |
| | Cold p99 above the floor, ms | 1.98 (2.79) | 1.86 (2.96) |
| | CPU time per hold, µs | 1,067 (1,072) | 1,068 (1,094) |
| One flight at saturation | Holds per second | 32,442 (25,737) | 31,894 (27,636) |
| | CPU time per hold, µs | 74.5 (95.0) | 73.0 (86.3) |
| 8,000 cold holds/s, owner on 4 cores | CPU time per hold over all servers, µs | 259 (292) | 238 (257) |
| The owner crashes | Slowest hold, ms | 542 (868) | 618 (750) |
| It dies silently | The same | 890 (1,034) | 863 (1,362) |

The hot p99 ranges from 1.5 to 4 ms for both, so this series cannot tell them apart. The crash is slower for the third series in a row. An idle cluster with the store at 400 ms needed 1.7 to 2.1 s
against 0.5.0's 1.8 to 1.9 s (three runs each on a loaded machine), so the failover has no further round trip to the store. The cause is still not traced.
