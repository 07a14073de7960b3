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
