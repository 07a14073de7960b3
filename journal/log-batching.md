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

## A limit per core

The rule above did not notice a 2-core owner that spent over half a core on its virtual network. Six 2-core hosts 10 ms apart, 3,000 small flights
at peak, two alternating runs of 15 s with little steal time:

| Least interval | Hot p50, ms | Hot p99, ms | Owner's machine, cores | CPU per hold, all servers, µs |
|---|---|---|---|---|
| 250 µs, so a twelfth of the latency | 15.0, 15.9 | 25.1, 22.8 | 1.28, 1.24 | 552, 559 |
| **2 ms** | 14.8, 14.9 | 20.2, 21.6 | 1.06, 1.03 | 505, 530 |
| 4 ms | 16.8, 20.5 | 21.6, 48.6 | 0.88, 0.86 | 433, 409 |

The last two rows put a batch at 0.7 ms of the machine's CPU time, nearly all of it outside the process. A host now sends at most 250
batches a second per core. A fixed 2 ms would spend a large host's whole latency budget on CPU time that it does not lack. Only two cores were measured.

### Tried and removed: a greater weight for queueing

`e6165e6` took the least recent round trip as the distance, and added a third of the excess to the interval; `dc0b55f` removed that. On the
same machines, which were slower by then, batches fell from about 630 to 490 a second. The machine's CPU time did not (1.42 and 1.41
cores against 1.39 and 1.37), and the hot p99 was 39 and 45 ms against 33 and 37. The rule also took a more distant ensemble for queueing, which a fault test caught.

### Not built: sending to three relays first

Sending to the other two in larger batches, or letting them acknowledge less often, would save up to two fifths of the packets. But
the failure of one of the three then delays commits until a fallback notices. Fault tests require that two slow or dead relays add no
latency at all, and we kept their limits.

At 208 holds/s each hold is a batch of its own, so this is the largest remaining lever there. Nine nodes on an 8-core virtual machine
used 4,500 to 5,300 µs per hold. In one run, event loops took 0.39 cores, relay flushers 0.25, the simulated delay 0.23, lease threads 0.07
and watchdogs 0.01. We had expected idle timers to dominate, but the threads that run only timers have under a tenth of the total.
