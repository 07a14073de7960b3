# The cost of the fixes in 0.4.0

[Performance](#the-release) has the commands and the comparison of 0.3.0 (`41b6844`) with `92d4ec3`. This entry has the
comparison that it replaced, in which 0.4.0 is `f264d23`.

The release builds ran alternately, three times each, on one virtual machine with 32 cores (AMD EPYC). Every run verified its holds and found none lost or wrong.
The physical host was shared, and only the runs in the first two columns had almost no wait for its CPUs.

| | 0.3.0, run 1 | 0.4.0, run 3 | 0.3.0, run 2 | 0.3.0, run 3 | 0.4.0, run 1 | 0.4.0, run 2 |
|---|---|---|---|---|---|---|
| Wait for physical CPUs, s | 0.1 | 0.1 | 47.4 | 4.6 | 36.3 | 53.3 |
| Hold p99 at peak, hot flight, ms | 13.9 | 14.4 | 21.4 | 15.3 | 35.6 | 39.3 |
| Hold p99 at peak, cold flights, ms | 13.3 | 13.6 | 19.7 | 14.5 | 30.6 | 28.9 |
| Bare quorum write p99 at peak, ms | 11.7 | 11.6 | 16.2 | 12.8 | 22.3 | 18.9 |
| Read p50, cold flights, ms | 0.61 | 11.3 | 0.88 | 0.64 | 12.5 | 12.9 |
| Read p99, cold flights, ms | 1.8 | 12.5 | 3.7 | 2.0 | 21.6 | 19.9 |
| Read p50, hot flight, ms | 11.6 | 12.0 | 13.1 | 11.9 | 15.0 | 15.1 |
| CPU time per write at peak, µs | 626 | 752 | 752 | 682 | 860 | 1,034 |
| PUTs per 1,000 writes at peak | 0.20 | 0.40 | 0.20 | 0.22 | 0.40 | 0.40 |
| Holds per second at saturation | 26,876 | 25,185 | 21,860 | 23,111 | 18,201 | 20,930 |
| CPU time per hold at saturation, µs | 90 | 93 | 116 | 104 | 131 | 115 |

In its two runs with long waits, 0.4.0 missed T1's 30 ms on the hot flight, while 0.3.0 met it with a similar wait. These runs are too few to show whether
0.4.0 is more sensitive to CPU contention.

With one uncontended run per version, the 6% lower throughput at saturation could have been noise. All six runs of the comparison with `92d4ec3` were uncontended,
and its median is 17% lower. The two comparisons do not show whether the commits between `f264d23` and `92d4ec3` added to the cost: the single run of 0.3.0 here
(26,876 holds/s) is also below all three of its later runs (26,981 to 30,422).

## The release

Release builds of 0.3.0 (`41b6844`) and 0.4.0 (`92d4ec3`) ran their own benchmarks alternately, three times each after one warm-up run, on one otherwise idle
virtual machine with 32 cores (AMD EPYC). Every run verified its holds and found none lost or wrong.

```sh
pindb bench peak --local --entities 2000 --max-size-kb 50 --duration 15
pindb bench saturation --local --entities 200 --max-size-kb 50 --duration 8
```

Each column is one run of both commands, about 40 s. The physical host was shared, and the first row shows how long the virtual CPUs waited for it in total.

| | 0.3.0, run 1 | 0.3.0, run 2 | 0.3.0, run 3 | 0.4.0, run 1 | 0.4.0, run 2 | 0.4.0, run 3 |
|---|---|---|---|---|---|---|
| Wait for physical CPUs, s | 0.11 | 0.14 | 0.08 | 0.16 | 0.19 | 0.22 |
| Hold p99 at peak, hot flight, ms | 13.97 | 14.18 | 13.90 | 14.83 | 14.60 | 14.54 |
| Hold p99 at peak, cold flights, ms | 13.21 | 13.49 | 13.10 | 14.03 | 13.89 | 13.89 |
| Bare quorum write p99 at peak, ms | 11.54 | 11.78 | 11.61 | 11.97 | 11.89 | 11.77 |
| Read p50, cold flights, ms | 0.55 | 0.60 | 0.52 | 11.49 | 11.49 | 11.36 |
| Read p99, cold flights, ms | 1.45 | 1.35 | 1.25 | 12.91 | 12.94 | 12.72 |
| Read p50, hot flight, ms | 11.60 | 11.73 | 11.59 | 12.39 | 12.13 | 12.08 |
| CPU time per write at peak, µs | 634 | 663 | 599 | 833 | 798 | 766 |
| PUTs per 1,000 writes at peak | 0.20 | 0.20 | 0.20 | 0.40 | 0.40 | 0.40 |
| Holds per second at saturation | 28,974 | 26,981 | 30,422 | 22,382 | 23,999 | 24,398 |
| CPU time per hold at saturation, µs | 90 | 93 | 81 | 108 | 97 | 96 |

By the medians, the fixes add 0.6 to 0.7 ms to a hold's p99, 11 ms to a read of a cold flight and 26% to the CPU time per write at peak. They lower the
throughput at saturation by 17%. For each of these, the ranges of the two versions do not overlap.
