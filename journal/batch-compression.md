# Compressing batches

## Problem

A hold sent about 1 KB to each of five relays, which is a large fleet's largest bill. The target is 2 KB for all five.

## Options

1,452 batches from a relay's files at peak, before [full pages were split](call-cost.md). Their mean size was 4 KB; the larger sizes
join consecutive batches. Each cell has the compressed fraction and the CPU time per batch, from one pass through the libraries' Python
bindings on a busy machine.

| Method | 4 KB | 8 KB | 16 KB |
|---|---|---|---|
| lz4 | 0.55, 7 µs | 0.51, 12 µs | 0.48, 26 µs |
| zstd, level −1 | 0.48, 14 µs | 0.44, 23 µs | 0.41, 40 µs |
| **zstd, level 1** | 0.45, 23 µs | 0.41, 34 µs | 0.38, 58 µs |
| zstd, level 3 | 0.45, 27 µs | 0.40, 33 µs | 0.37, 83 µs |
| One zstd stream of level 1, flushed after each batch | 0.31, 22 µs | 0.30, 32 µs | 0.30, 56 µs |

## Choice

One zstd frame of level 1 per batch. lz4 would save about 5 µs per hold, and send a fifth more.

The stream is a quarter smaller again at the same cost, but was not built. A recovery decodes from wherever the archive ends, and
splits the tail into segments wherever a read ends. Relays would have to keep archived batches back to the stream's last restart, and
every reader would have to fetch them. That changes R10, for bytes that the target does not need.

Entries keep their header. Within a batch zstd removes a repeated key and partition; a compact header for a lone entry was not tried.

Batches with fragments are sent as they are. At about 250 MB/s, one of 256 KiB would hold the log's lock for a millisecond.

The writer still counts uncompressed bytes, so its bounds and the relays' credit err on the safe side. Its copy of the unarchived
tail is the compressed one.

## What it gains by itself

Traffic only. We expected fewer bytes to relieve a 2-core owner's virtual network, but its cost is per packet. Six 2-core hosts,
3,000 small flights, two alternating runs of 15 s with 0.04 to 0.10 cores of steal time; and nine nodes on one 8-core machine, three runs of 30 s:

| | Owner's machine, cores | Hot p99, ms | One machine: CPU per hold, µs |
|---|---|---|---|
| Uncompressed | 1.39, 1.37 | 33, 37 | 939, 997, 952 |
| Compressed | 1.41, 1.41 | 40, 45 | 961, 965, 996 |

The other builds of that series ranged from 35 to 50 ms without compression, so two runs do not show whether the higher p99 is real.
The compressed runs of the last column also had the changes of [archive-interference.md](archive-interference.md), which has runs at full size.

At `fcbebde`, a hold sent 1.76 KB of payload to all five relays together, without message, TLS and TCP headers
(`pindb_log_sent_bytes_total` over 45 s of peak on one machine, with 4.3 holds per batch).
