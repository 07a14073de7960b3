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

The last two rows put a batch at 0.7 ms of the machine's CPU time, nearly all of it outside the process. A host then sent at most 250
batches a second per core, until [its measured load](#the-idle-share-of-the-cpu) replaced that limit. A fixed 2 ms would spend a large host's whole latency budget on CPU time that it does not lack. Only two cores were measured.

### Tried and removed: a greater weight for queueing

`e6165e6` took the least recent round trip as the distance, and added a third of the excess to the interval; `dc0b55f` removed that. On the
same machines, which were slower by then, batches fell from about 630 to 490 a second. The machine's CPU time did not (1.42 and 1.41
cores against 1.39 and 1.37), and the hot p99 was 39 and 45 ms against 33 and 37. The rule also took a more distant ensemble for queueing, which a fault test caught.

## The idle share of the CPU

A saturated 4-core owner did 12,800 cold holds/s in 460 batches/s, where 0.2.0 did 19,600 in 85. Forcing 8 ms between batches gave
18,000, so the batch count was most of that regression. We had estimated those batches at 7% of the machine. The loss was larger,
probably because a batch also groups its calls' responses and the clients' next requests: the machine's packets fell from 8,700 to
3,100 a second, and its event loops' context switches by half.

The interval is now divided by the square of the CPU's idle share, up to a factor of six, and the limit per core is gone. The share is
the host's own or, if it is lower, the mean of what its relays report twice a second. The commit rate is no input, since it says
nothing about a call's cost or a machine's speed. A simulation reports an idle CPU, so the fault tests are unchanged. The shortest
queue time still sets a batch's interval, which protects cold entities beside a saturated one while CPU time is plentiful.

All runs below measured 12 s, with small flights unless stated, and alternated on the same machines. Those changed speed by a fifth
within minutes.

**Six 4-core hosts, each with 4,200 cold holds/s and five relayed logs.** The first three rows are single runs of one series. The
others are three runs each of a later build, with other changes too.

| Rule | Batches/s | p50, ms | p99, ms | One host's machine, cores | Its packets/s |
|---|---|---|---|---|---|
| The limit per core | 820 | 18.9 | 35.4 | 2.63 | 22,400 |
| Divided by the idle share | 350 | 18.0 | 29.1 | 2.41 | 13,700 |
| Twice that interval, on the relay thread with direct I/O | 250 | 17.1 | 26.8 | 1.95 | 11,500 |
| At most 1.2 ms | 640 | 18.3, 16.9, 18.5 | 35.7, 33.8, 36.4 | 2.71, 2.73, 2.60 | 19,900 |
| **Divided by the square** | 195 | 17.5, 18.0, 19.6 | 34.2, 30.3, 32.0 | 2.02, 2.19, 1.83 | 10,200 |

The relay thread and direct I/O alone left the second row at 29.3 ms and 2.47 cores. So the plain share was too weak, and we squared it.

**A 2-core owner at peak**, by the largest factor. The first two runs of each row are one series, and the other three another.

| Largest interval | Hot p50, ms | Hot p99, ms | Owner's machine, cores | CPU per hold, all servers, µs |
|---|---|---|---|---|
| A factor of 2; then 2 ms | 17.9, 18.7; 15.7, 14.9, 15.4 | 36, 37; 33, 37, 28 | 1.35, 1.36; 1.18, 1.18, 1.11 | 476, 482; 421, 436, 412 |
| A factor of 4 | 17.2, 21.2 | 34, 52 | 1.23, 1.34 | 425, 439 |
| **A factor of 6** | 17.0, 19.7; 16.2, 19.4, 18.8 | 25, 39; 24, 36, 46 | 1.09, 1.19; 0.97, 1.20, 1.11 | 385, 400; 352, 360, 357 |

There the longer interval saves a sixth of the CPU time. It does not lower the p99, and can raise the median by 4 ms. We chose the margin.

**Saturation** with the factor of 6 and the relay thread gave 19,400 and 21,000 holds/s, against 16,400 and 13,100 before and 20,100 and
20,500 in 0.2.0. One pair at full size, with the later build's cheaper calls, gave 27,200 against 19,300 in 0.2.0.

**A sweep** of cold holds, with nine nodes on one 4-core machine and one run of 8 s each, shows no step:

| Holds/s | 100 | 300 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|---|---|
| p50, ms | 12.8 | 12.6 | 13.0 | 13.9 | 14.1 | 15.1 |
| p99, ms | 14.7 | 15.3 | 16.2 | 16.8 | 18.7 | 20.0 |
| CPU per hold, µs | 4,957 | 2,634 | 1,099 | 617 | 316 | 191 |

The rule has a cost: any process on the machine counts as load, also one with a low priority.

### Built and removed: sending to the fastest relays first

`f020e7d` sent each batch at once to three or four relays, chosen by how often they had missed a quorum. The others got their batches
every 50 ms, or when a confirmation was a quarter of a round trip late. `64b91ad` removed it.

| Relays that get a batch at once | 5 | 4 | 3 |
|---|---|---|---|
| Nine nodes on 8 cores at peak, one run: CPU per hold, µs | 757 | 698 | 567 |
| Its hot p99, ms | 14.9 | 14.5 | 27.4 |
| Nine nodes on 4 cores at 208/s, three machines: CPU per hold, µs | 3,656, 2,567, 2,890 | 3,256, 2,817, 2,865 | 3,522, 2,608, 3,064 |
| Its p99, ms | 15.5, 13.4, 13.6 | 15.0, 13.7, 14.1 | 25.5, 23.7, 23.5 |
| Six 4-core hosts as above, one run: cores; p99, ms | 2.47; 29.3 | | 2.31; 32.5 |
| Fault tests that fail | 0 | 5 | 6 |

A fallback costs a second round trip, and so may a change of the chosen relays, which we did not tune. Four relays save under a tenth,
and two dead relays then delay commits. A longer interval saves more packets for less latency.
