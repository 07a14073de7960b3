# The dense fleet

## Problem

The largest [earlier run](fleet-measurements.md) had 26 million entities on 1,760 cores, with delayed sends and hot flights of only 300 holds/s. The target is all 72 million
entities and 500,000 holds/s on 120 4-core hosts, through the shipped client and four faults, with a p99 within 15 ms of an idle hold's.
[The last section](#the-figures-of-030) has the result and the method: the load was held, and the latency target was missed.

## The generator

| Question | Chosen | Rejected |
|---|---|---|
| Seeding and verifying millions of flights per machine | One `pindb bench` for each host. It needed only twice the concurrency, and the reads, declines, retries, expiry and new flights scale with the fleet. | A multi-threaded generator with a compact ledger, which was not built |
| When the load begins | When all generators report that their flights exist and their hosts' standbys have caught up | A time fixed in advance, which had spoiled three earlier runs |
| Noisy generator machines | Four hosts per 4-core generator, which is half busy | Choosing machines by a test of steal time. The machine with 0.9 stolen cores in one run had none 15 minutes later. |

The full run created 72 million flights in 116 s, and verified the 38 million that were written in 66 s.

## Every run

Dense hosts had 4 cores and 3,980 cold holds/s, and wide hosts 2 cores and 208. Only the last run used link-time optimization. No run found a violation.
Latencies are the cold and the hot p99 before the first fault, in ms.

| Run | Commit | Latency | Failed calls | Finding |
|---|---|---|---|---|
| 1. Dense, 12 hosts with 60,000 flights each | a2ad7a8 | 62; 3,342 | 519,105 | A host sent 650 batches/s, and its network took 1.2 of its 2.8 busy cores. Most hosts saturated near 7,000 holds/s, as did the hot flight's without a fault. |
| 2. Wide, 12 hosts | a2ad7a8 | 57; 143 | 9,441 | Busy standbys downloaded only 4 MB/s, and were 260 s behind at the first fault. With a write to every flight of the failed host, calls waited for up to 48 s. |
| 3. Dense, 16 hosts | 6a0a853 | 39; 84 | 491,422 | Hosts that returned [stayed idle](saturated-hosts.md#in-a-dense-fleet). Successors also restored and dropped 11,000 entities/s that nobody had called. |
| 4. Dense, 24 hosts, saturated from 70% | Draft of 04c3174 | 72; 34 | 10,942 | One generator with 0.9 stolen cores set the cold p99. Hosts opened 150 to 750 [SQLite connections](call-cost.md#the-hot-flights-connection) a second. |
| 5. The same machines, from 75%, with only the first and the last fault, 30 s apart | The same | 42; 46 | 32,602 | An overloaded host accepted further partitions. |
| 6. The same machines and faults | Draft of 7b2b7c4 | 29; 37 | 0 | Hosts opened under 10 connections a second. The slowest hold took 3.2 s. |
| 7. Wide, 40 hosts | 7b2b7c4 | | | Seeding failed on 12 hosts. With all hosts loading at once, each log carried about 6 MB/s, so a hundred concurrent commits of 4 MB exceeded their timeout of 120 s. |
| 8. Wide, the same machines, with commits of 1 MB | d9a299b | 36; 86 | 0 | Seeding took 224 s, and the standbys another 122 s. |
| 9. Dense, 120 hosts | d9a299b | 34; 37 | 0 | |

Run 1 first waited for four minutes, since the script expected readiness before the deployment that readiness needs. Several changes came between runs 5 and 6, so the gain of
each is unknown. The rehearsals lost a quarter to two fifths of their hosts, and the full run 15%.

## Timelines

Each cell has the p99 in ms of the holds that were scheduled in six successive periods of 10 s. The faults began at 120, 240, 330 and 420 s.

| From, s | Dense, all holds | Dense, hot | Wide, all holds | Wide, hot |
|---|---|---|---|---|
| 0 | 31, 31, 37, 36, 36, 36 | 36, 36, 36, 36, 39, 34 | 62, 57, 70, 66, 72, 62 | 78, 72, 88, 82, 98, 80 |
| 60 | 34, 36, 34, 34, 32, 32 | 34, 38, 41, 40, 37, 34 | 94, 59, 61, 64, 58, 48 | 123, 72, 74, 88, 72, 60 |
| 120 | 42, 68, 35, 34, 34, 35 | 152, 64, 35, 30, 31, 31 | 950, 1409, 1180, 117, 53, 48 | 999, 2752, 1212, 152, 70, 58 |
| 180 | 35, 35, 35, 34, 34, 34 | 31, 32, 30, 30, 31, 30 | 78, 36, 37, 36, 34, 32 | 176, 44, 42, 41, 37, 34 |
| 240 | 36, 36, 35, 36, 35, 35 | 192, 36, 42, 35, 30, 34 | 639, 70, 53, 52, 59, 44 | 754, 90, 66, 63, 72, 50 |
| 300 | 36, 35, 33, 33, 36, 35 | 34, 33, 33, 31, 38, 42 | 36, 42, 41, 40, 58, 48 | 41, 51, 50, 49, 72, 62 |
| 360 | 36, 36, 36, 38, 41, 38 | 43, 39, 46, 40, 40, 37 | 48, 46, 40, 61, 42, 39 | 62, 52, 46, 61, 47, 46 |
| 420 | 475, 192, 72, 68, 63, 78 | 1016, 160, 94, 86, 113, 102 | 688, 270, 139, 98, 129, 160 | 967, 344, 217, 131, 156, 180 |
| 480 | 68, 56, 48, 42, 44, 45 | 92, 62, 48, 48, 68, 44 | 258, 115, 156, 121, 201, 205 | 278, 213, 180, 139, 246, 238 |
| 540 | 52, 59, 52, 44, 44, 46 | 48, 52, 56, 49, 53, 56 | 139, 139, 76, 78, 68, 74 | 160, 164, 90, 88, 84, 92 |

## Why the p99 is missed

The target allows 32.4 ms. These are observations from run 9, and none was tested by a further run.

- **The median rises by 4 to 5 ms under load.** Hosts sent about 190 batches/s, which trades latency for the CPU time of packets.
- **A tenth of the hosts are above the limit.** Before the faults, the median of the per-second cold p99 was 25 ms for the median host, and over 32 ms for 11 of 120. Nine of those 11 lost
  over 0.1 cores to steal time, and two over a whole core.
- **The fleet had not settled at the end.** It made 715 moves in the three minutes after the site was cut off, against 420 in the seven minutes before. The p99 was still 46 ms, from 35.
  Uploads per hold also rose by half during the run, so not all of that is due to the fault.

## One host at 8,400 holds/s

One process had four cores of a 32-core machine, 600,000 flights and a cache of 3 GiB, with its data in RAM. The build was ec04deb9, with [sparse pages](sparse-pages.md) and without batches.
The machine's load average was 35, so other programs shared those cores. This is one run of 150 s.

| Part, during 20 s with 15 checkpoints | µs for each hold |
|---|---|
| The turn | 122 |
| HTTP, the log and the network | 61 |
| Restoring and dropping flights, for nearly half of the calls | 65 |
| Segments and checkpoints | 48 |
| The rest | 27 |

Over the whole run the host took 274 µs, or 2.3 cores, and 3.5 GiB. **The tail came with the checkpoints.** For 90 s the p99 of most half seconds was 18 to 24 ms, and after that 20 to 100.
The profiler ran during a part of that time too. It showed these uninterrupted bursts of CPU time at the normal priority:

| Longest burst, ms | ec04deb9 | With planning in the background, at a quarter of the size |
|---|---|---|
| Building a checkpoint's queries | 32 and 25 | 5.5 |
| Selecting layers and entities, under the index's read lock | 26 and 16 | None |
| Decoding a layer's index | 12 | 6 |
| Replacing the view, under the lock that every activation reads | 10 | 1 |
| A pass of the eviction clock | 5 | 6.5 |

The clock's interval has since been made to follow its rate of removals, for passes of about 1 ms by calculation.

A host's partitions fill at the same rate, so their checkpoints come in a wave, three at a time. Running them one at a time until they are behind gave a p99 of 87 ms against 99, in one pair
at 3,000 holds/s. The load average was then over 100, and both timelines followed it, so that shows nothing, and the change was not kept.

Only separate machines can answer these questions:

1. Is the p99 within 15 ms of an idle hold's, through two waves of checkpoints and a compaction? If it is not, does one checkpoint at a time help?
2. Do four cores suffice when the host is also a relay and a standby at that rate, and pays for a real network?
3. Does the disk cache's traffic delay the relay's syncs on a real disk?
4. What does a restore cost after an hour, when a flight is in more layers?
5. A site's loss adds a fifth or more to each host. Do calls then fail?

## Eight hosts at 8,400 holds/s

The smallest cluster with eight sites has eight hosts, and each is then a relay of five others, as in a fleet of any size. They had 4 cores and 600,000 flights each, beside three store machines and four generators.
The build was 1fcb5c29. The run took 420 s, and one host was cut off from 340 to 370 s. All 28.9 million holds were verified, and no call failed.

| Question | Answer |
|---|---|
| 1. The p99 | No: 180 ms before the fault, against 16.8 ms when idle. Without a checkpoint or steal time, a second's p99 was 21 to 28 ms, and with checkpoints 30 to 60. |
| 2. Four cores | The median machine had 2.6 busy cores, 1.8 of them in the node. One machine lost up to half of its time to the hypervisor, and its calls then took up to 7.7 s, since no other host had room for its partitions. |
| 3. Syncs | Not separated. The relay took 7% of the node's CPU time, checkpoints and segments 20%. |
| 5. A site's loss | No call failed at 65% of busy CPU time before it and 80% during it. The p99 of that minute was 967 ms. |

Every host also had a second with a p99 of 90 to 180 ms once a minute, at the same time since its start. All of its partitions then swept their distant alarms together, each on a thread of its own, and
nearly every flight has such an alarm. A short run or one with few flights does not show that. An alarm now leaves the queue when its entity's slot does, and the sweep is gone.

The same cluster must run again to answer whether that stall has ended, and what the p99 then is.

That run, of e14a1355, got machines of another processor model, with three times the steal time: the generators lost a quarter of their time, and an idle hold's p99 was 88 ms. The node needed 2.3 cores for the same load, and the
machine 3.0. Hosts saturated in turn for up to two minutes. 0.7% of the holds failed before the cut and 17% in the minute after it, mostly as `overloaded` or in the generator's backlog. All 28.0 million others were verified.
No host had its worst second at the sweep's former time, which is weak evidence in that noise. So 8,400 holds/s leave a 4-core host of this kind no margin for a slow machine.

| Measured | `1fcb5c29` | `e14a1355`, on slower machines |
|---|---|---|
| Busy cores; stolen cores, of the median host | 2.6; 0.1 | 3.0; 0.3 |
| Idle hold: p50, p99 | 13.8, 16.8 ms | 23.6, 88 ms |
| Before the fault: p50, p99 | 20.8, 180 ms | 47.8 ms, 19 s |
| Failed holds before the fault; in the minute after it | 0; 0 | 0.7%; 17% |
| Bytes per hold: to the relays; uploaded | 1,237; 475 | 1,169; 445 |

## Left open

- A fast machine accepts partitions until it is as busy as the others, and then has no margin. One had 8,400 commits/s on 2.7 cores. Within 10 s the same load took
  3.4 cores and 0.2 of steal time, and its calls waited for up to 6 s until it had given six partitions away.
- Seeding saturates hosts, so partitions move before the load begins: 80 in run 9 and 60 in run 8. In the wide shape a move copies about 100 MB, and 15 of 40 hosts still had a standby that was over
  30 s behind at the end of the run. A later commit, 127e5c9, removed one cause of such lag.
- Two cores leave a flight of 3,000 holds/s no margin, least of all while its host downloads as a new standby.

## The figures of 0.3.0

These are runs 8 and 9. [Later runs](where-time-goes.md) have replaced the dense ones.

### Machines

| For each host | Dense | Wide |
|---|---|---|
| Machine | 4 cores, 16 GiB, 24 GB of disk | 2 cores, 8 GiB, 24 GB of disk |
| Cold holds per second | 3,980 | 208 |
| Busy cores before the faults: median; highest | 2.1; 2.7 | 1.0; 1.5 |
| Of the median, in the node's process | 1.4 | 0.5 |
| Highest resident memory of any host | 4.3 GB | 2.2 GB |
| Highest disk usage of any host | 4.8 GB | 12.8 GB |

The rest of the busy cores went mostly to these machines' virtual network.

- **Plan for about 1,000 holds/s per core in a dense fleet.** That leaves half of the cores idle, which sufficed for the loss of one site in eight.
- **Give a flight of 3,000 holds/s a host with four cores.** Before the faults its p99 was 37 ms there, and 86 ms on two cores.
- **Size the disk for the data.** A host keeps its own compressed data and that of the partitions for which it is a [standby](../docs/internals/standbys.md), and more
  after a failover. The dense shape's flights had 180 seats and no other data, and its disks would not hold the wide shape's 7.6 TB.

### Traffic and cost

The dense figures are the means of its run, faults included. The wide figures are 2,400 times those of the median host before the faults. The
costs assume peak load around the clock, and the prices are examples.

| | Price | Dense | A month | Wide | A month |
|---|---|---|---|---|---|
| Cores, each with 4 GiB | $0.04 an hour | 480 | $14,000 | 4,800 | $140,200 |
| Sent to relays, between sites | $0.02 per GB | 770 MB/s | $40,400 | 1,350 MB/s | $71,200 |
| Uploaded; downloaded | Not billed | 270; 480 MB/s | | 310; 1,880 MB/s | |
| PUTs | $5 per million | 195/s | $2,600 | 560/s | $7,400 |
| GETs | $0.40 per million | 2,000/s | $2,100 | 8,200/s | $8,600 |
| Stored: the entities and a day of uploads | $23 per TB | 23 TB | $500 | 30 TB | $700 |
| **Total** | | | **$59,600** | | **$228,100** |

In the dense shape a hold sends 1.5 KB to its five relays together, and uploads 0.54 KB. Uploads grew from 0.39 to 0.58 KB per hold during the ten minutes,
so a longer run may cost more. The wide shape's downloads include standbys that were copying moved partitions.

### Latency and faults

Each shape ran once for ten minutes, with default settings and four faults. **No call failed, no hold was lost or wrong, and no healthy host was
failed over. The dense shape misses its latency target**, which is a p99 within 15 ms of an idle hold's.

| | Dense, 120 hosts | Wide, 40 hosts |
|---|---|---|
| Cold flights; flights with 3,000 holds/s | 72 million; 8 | 1.2 million; 1 |
| Holds per second | 501,618 | 11,326 |
| Holds checked against the databases | 306 million | 7.1 million |
| **p50 and p99 in ms** | | |
| Idle hold | 13.7, 17.4 | 13.7, 19.3 |
| Cold hold, before the faults | 17.8, 33.8 | 15.2, 35.5 |
| Hot hold, before the faults | 18.8, 36.8 | 30.0, 86.0 |
| Cold hold, outside the faults | 18.8, 39.5 | 16.2, 37.2 |
| Hot hold, outside the faults | 19.2, 43.2 | 27.2, 168 |
| Cold hold, whole run | 18.8, 44.2 | 16.5, 42.2 |
| Hot hold, whole run | 19.5, 57.0 | 29.0, 934 |
| **p99 of all holds, and the slowest** | | |
| At 120 s, a host and two of its relays are destroyed | 44 ms, 1.8 s | 1.2 s, 3.2 s |
| At 240 s, a host is paused for 5 s | 36 ms, 1.0 s | 176 ms, 0.9 s |
| At 330 s, the object store takes 1 s (p99 5 s) for 10 s | 35 ms, 0.5 s | 50 ms, 5.5 s |
| At 420 s, a site is cut off for 30 s | 107 ms, 2.4 s | 209 ms, 1.2 s |

A fault's figures include the 30 s after its end, and *outside the faults* is the other 431 s.

- The slowest hold of the dense run took 6.0 s, at about 547 s. One host had accepted twice its share after the site's loss, and then ran out of CPU time.
- In the wide run, the hot flight's p99 was about 1 to 3 s for 30 s after its host was destroyed. The hold of 5.5 s waited for a read from the slow object store.

### Method

The hosts were virtual machines in 8 sites, and their speeds differ by up to a factor of 2. Every two hosts were 10 ms apart, also within a site. The
generators and the object store had no added distance to any host. The object store answered in 40 ms (p99 200 ms), and had no request limit. The median host lost
0.04 cores to steal time in the dense run, and the worst 0.6. Both runs shared a virtual network of about 380 machines, which can delay the first packet to a peer.

The dense run had 28 store machines and 30 generators, and the wide run 16 and 8. Both used commit `d9a299b`, the wide run without link-time optimization.
[`scripts/fleet-benchmark`](../docs/internals/benchmarks.md#loading-a-whole-fleet) sent [the benchmark's workload](../docs/internals/benchmarks.md#the-workload) to each host's flights, through the Rust client with its default
settings and without TLS. Each host's flights had a generator process of their own, so a host had few client connections. Many small clients send more packets
for the same calls.

```sh
FAULTS="--sites 8 --destroy-at 120 --pause-at 240 --slow-store-at 330 --cut-at 420"
scripts/fleet-benchmark ... $FAULTS --hot-flights 8 --entities 600000 --max-size-kb 0 --cold-rate 3980 --cold-skew 1   # dense
scripts/fleet-benchmark ... $FAULTS --warmup 30 --cold-rate 208                                                      # wide
```
