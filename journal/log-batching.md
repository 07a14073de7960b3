# When the log forms a batch

## Problem

A batch costs five messages, five syncs and five acknowledgements, whatever its size. At 17 µs per message and reply
on loopback, one batch per record spends most of the 100 µs budget per write on the network alone. Waiting for larger
batches adds latency, and the whole write may take only 2 ms more than the floor.

## Options

- **One batch in flight.** The classic group commit. Between sites it adds up to a whole round trip, 10 ms. Not built.
- **A fixed number in flight.** The added delay is the round trip divided by that number, so the right number depends on
  the distance to the relays. Not built.
- **A minimum interval between batches, skipped when nothing is unconfirmed.** The added delay is at most the interval
  at any distance.

`cargo run --release -p pindb-protocol --example measure_writer` at a191323: Poisson arrivals of 900-byte records, ideal
relays 10 ms away. Delays are in virtual time and exact. CPU is the writer alone with message encoding, as the range of
three runs on a busy shared machine.

| Records/s | Interval, µs | Batches/s | Added p99, µs | CPU per record, µs |
|---|---|---|---|---|
| 208 | 0 | 208 | 0 | 1.7 to 2.7 |
| 208 | 500 | 207 | 451 | 1.3 to 1.7 |
| 3,300 | 0 | 3,300 | 0 | 1.6 to 2.5 |
| 3,300 | 250 | 2,613 | 246 | 1.2 to 1.8 |
| 3,300 | 500 | 1,792 | 494 | 1.0 to 1.6 |
| 3,300 | 1,000 | 989 | 989 | 0.8 to 1.1 |
| 20,000 | 0 | 19,999 | 0 | 1.7 to 2.6 |
| 20,000 | 250 | 3,994 | 247 | 0.7 to 1.0 |
| 20,000 | 500 | 2,000 | 494 | 0.6 to 0.8 |
| 20,000 | 1,000 | 1,000 | 989 | 0.5 to 0.7 |

## Choice

The interval, first set to 500 µs: ten records per batch at saturation for a quarter of the latency budget. The state
machine's own cost is negligible, so only the number of batches matters, and tuning it needs the real network and disks.

At 208 records/s the interval saves nothing and still adds 451 µs to the p99. A token bucket that lets a short burst
through would remove that.

Fragments have their own round and window. With one shared window, a large commit keeps it full, and each small record
waits for an acknowledgement before it gets a position. With the two windows, small commits beside a 20 MiB commit and a
queue of 20,000 records stay within 1 ms of the floor in virtual time, where links have unlimited bandwidth.

## Encoding on arrival

Forming a batch copied and freed all of its records under the log's lock, on a core that had none of them cached. That took about 1 µs
a record, and every worker that committed meanwhile slept. A small record now goes straight into the next batch if no other waits for
round robin and two quanta of the budget remain, so the order matters only where it did before. With many workers this saves 24 of
172 µs per hold ([call-cost.md](call-cost.md#many-flights-at-saturation)). On one flight it gains nothing: 117 µs against 116.

Fragments went out every 500 µs even with no small commit to protect. They now wait for a third of the window, up to
256 KiB. For 1 MB writes that cut the relays' flusher wake-ups from 2,290 to 1,660 a second at a higher rate, and left the median at 19 ms.

## One rule instead of four

The interval had four sources: a byte rate, a second rate for light commits, a linger for queued calls, and up to 25 ms from
`/proc/stat`. The first had its threshold at "about 4,000 seat holds a second", just above the peak case, so at peak the log sent a
batch every 250 µs. On a 2-core machine the last one then swung between nothing and several milliseconds.

Batches are now spaced by a fixed fraction of the latency that a commit has anyway: the smoothed quorum round trip plus its call's queue
time. A shortage anywhere on the path (the host's CPU, its network, a relay's CPU or disk) lengthens the round trip, so the rule needs
no reading of `/proc`, and it runs unchanged in the simulation. Forwarded calls share a packet per event loop iteration instead.

| Option | Result |
|---|---|
| A budget of CPU time, from the measured time of a batch's five writes | Not built. Most of a batch's cost is on the relays and in the kernel's receive path, which the host cannot measure. |
| An eighth of the latency: 1.3 ms at a 10 ms round trip | Five fault tests require a steady load to stay within 11 ms, and failed. We kept their limit. |
| A twelfth: 0.86 ms | Chosen. At 20,000 commits/s in virtual time it sends under 1,250 batches a second. |

The estimate first started at zero and rose slowly, so a new log sent too many batches. It now starts at its first sample.
