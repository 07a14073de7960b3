# Measuring the fleet of version 0.2.0

## Problem

Show 500,000 verified writes/s on separate machines, with faults. This entry lists every run up to version 0.2.0, the failed ones included,
and ends with [their results](#results-on-separate-machines). Its command lines are those of that version. [The dense fleet](dense-fleet.md) has the later runs.

| Run | Outcome | Cause and response |
|---|---|---|
| 200 processes on one busy machine | Collapsed under load: 90 writes/s, and no recovery in 8 minutes | Each node kept about 100 idle object store connections after its hedged claims, so the store ran out of descriptors. Retries and failovers then kept it overloaded. Connections, retries and [the control plane's requests](control-plane.md#overload) were bounded. |
| 32 one-core hosts, 10 ms batches, 775 holds/s each | Collapsed: a tenth of the calls succeeded in time, and most healthy hosts lost their logs | The network ran through tunnels that cost over 100 µs of CPU per packet, and a hold is about 20 packets. Heartbeats shared a thread with HTTP. They got their own. |
| 88 one-core hosts, 25 ms batches, 580 holds/s each | Overloaded: 23,000 of 51,200 writes/s. No needless failover in the logs that were collected, 0 violations | Hosts with a hot flight had no idle time. Their clients timed out and went through other hosts, and forwarding is not batched, so the overload spread. |
| 88 two-core hosts, the same total rate | 51,181 writes/s through all four faults, no failed call | Hot flights were halved to 250 holds/s. |
| 880 two-core hosts | 511,973 writes/s through the loss of a host and two relays, no failed call | Injecting one fault took tens of seconds at this size, so the other three came after the load had ended. |
| The same cluster again | No result | The site had been cut off by then, and the other generators missed their start time. |
| 200 processes again | Stopped at 29 of 38 s by a watchdog that allowed too little for set-up | It was serving its full rate. |
| 200 processes, with a longer watchdog | 1,461 of 3,000 writes/s, one needless failover, 0 violations; it recovered by itself | The machine was shared and had a load average of 198. Cold calls were already slow before the first fault. |

The last five runs used 1c122e1. The following runs used default settings, after the changes in [overload](overload.md). Each
machine caused its own faults by the wall clock, and all were within 80 ms of their time.

| Run | Outcome | Cause and response |
|---|---|---|
| 16 two-core hosts, each call in its own packet | Collapsed after the first fault, and left no report. No needless failover | Hosts were 73% busy, and in a site of two hosts the survivor gets twice the load. Later runs had three or more hosts per site, and generators sent calls every 20 ms. |
| 88 hosts | 48,377 of 52,100 writes/s; generators dropped 341,068 calls; 0 violations | Hosts had idle cores. A generator thread with 32,768 calls in flight timed out its own responses and never caught up, which stopping it for 6 s reproduced on one machine. `--max-in-flight 2048` and 8 cores for generators that face a fault were added together. |
| 88 hosts again | 46,318 writes/s, no failed call | The cut site's main generator missed its start, so that site had a ninth of its load. Preparation now ends 12 s before the start instead of 2 s. |
| 200 processes on 20 dedicated cores | 998 of 1,000 writes/s, no failed call | |
| 880 hosts | 506,403 writes/s through all four faults, no failed call | One generator of 80 lost its network links and logged nothing. |
| 24 hosts | 13,276 of 14,500 writes/s; 16,173 failed calls; 0 violations; no needless failover | Calls backed up from the first fault to the end, as with 16 hosts. Fixed in [site loss](site-loss.md). |

The last four runs used 2e54a3c with the client and generator changes of efee696, built without link-time optimization.

The following runs repeated that load. [Site loss](site-loss.md) has their versions and times.

| Run | Outcome | Cause and response |
|---|---|---|
| 24 hosts at 208 holds/s, unbatched | Ran with 44,529 of 720,000 flights | The start time was too early. Repeated below. |
| The same hosts at 600 holds/s, unbatched, 3,000 flights each | Cold p50 27.0 ms and p99 51.2, beside a floor of 20.1 and 33.5 | Batching by the generator adds 12 ms to the median, and saves each host 0.13 cores. |
| The same hosts with faults | 14,485 writes/s, no failed call | |
| 24 hosts at 208 holds/s | Seven of eight generators exited | They started before their hosts had joined. The script now waits. |
| The same hosts with faults | 14,489 writes/s, no failed call | |
| 88 hosts | 52,089 writes/s, no failed call | A one-core store machine was saturated after the cut. |
| 88 hosts, 4-core store machines | 52,094 writes/s, no failed call | |
| 24 hosts at 208 holds/s, twice | No failed call | One site had a p99 of 103 ms with and without the hot flight. Its cause was not found. |

## The p99 above the floor

The 20 ms were measured on calls that the generator did not batch. In a profile of a host at 208 holds/s, the tunnel's process and kernel threads
had 18% of two cores and pindb 25%. With the flight of 3,000 holds/s they had 26% and 61%. Reads took a p99 of about 6 ms in the hosts and 22 ms at
the clients, so most of the tail arises before a request's handler starts or after it ends. That includes the wait for a core. The product's
known part is the adaptive batch interval, 2.7 ms on the median host. It was left alone, since [shorter ones](overload.md) raised the p99.

## Slow calls at the start of the first run on 880 hosts

They were all on one generator of 80, in two episodes of 2 s, and hit about one call in 11, which is one of its hosts. Its floor
probe was normal. A link between two machines that stalled would fit, and that network is known to delay first packets, but the
host's log was not collected.

## Wrong guesses

- One core per host looked sufficient from the CPU time per write on loopback. On these machines the node's own process
  got less than half of the core; tunnels and virtualization took the rest. This is why `pindb bench --send-interval-ms`
  exists: with it and 25 ms batches, calls share packets. It adds up to that much latency, so it is off by default. Its gain
  was not measured apart from the batch interval's.
- The first simulated cold starts looked slow, and an election storm was suspected. The simulation was starting its nodes
  one after another, each after an object store read.
- A fault schedule that was rehearsed on 104 machines was assumed to keep its timing on 1,000.

## Results on separate machines

Each run held its load for 110 s, with default settings and four faults in turn. The run on 880 hosts predates the choice of successors by
load, and was not repeated.

| | 24 hosts | 88 hosts | 880 hosts |
|---|---|---|---|
| Commit | a draft of 74ba7d0 and 4a724a7 | a09e229, with c18e007 | 2e54a3c |
| Entities | 0.7 million | 2.6 million | 26.1 million |
| Seat holds per second, faults included | 14,489 | 52,094 | 506,403 |
| Holds checked against the databases | 1.8 million | 6.3 million | 60.9 million |
| Violations; failed calls; needless failovers | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Cold start, until every node knows every owner | 3.7 s | 4.4 s | 15.7 s |
| **Before the faults** | | | |
| Floor p50, p99 in ms | 19.5, 25.9 | 19.8, 27.4 | 18.6, 25.9 |
| Cold hold p50, p99 in ms | 24.4, 37.9 | 24.2, 45.8 | 24.3, 44.3 |
| Hot hold p50, p99 in ms | 24.8, 39.7 | 24.8, 42.0 | 25.3, 45.8 |
| Median node: cores; memory; peer connections | 0.49; 434 MB; 21 | 0.43; 416 MB; 21 | 0.46; 426 MB; 21 |
| Median node: object store PUTs, GETs per second | 0.20, 0.20 | 0.20, 0.20 | 0.20, 0.20 |
| **Until every partition has an owner; until each of one failed host's 30,000 flights has acknowledged a write** | | | |
| The host and two of its relays destroyed | 1.6 s; 3.6 s | 1.3 s; 2.4 s | not timed; 2.5 s |
| The host paused for 5 s | 1.2 s; 5.1 s | 1.2 s; 3.6 s | not timed; 2.4 s |
| All hosts of its site cut off for 30 s | 1.7 s; 7.6 s | 1.4 s; 3.2 s | 7.9 s; 22 s |
| **Object store slowed to 1 s for 10 s** | | | |
| p99 of all holds in ms: in the 5 s before; in the worse 5 s during it | 1,384; 91 | 69; 80 | 74; 87 |
| **Slowest hold of the run** | 10 s | 15 s | 35 s |

Latency and per-node cost are flat in the number of hosts. The hosts were about 57% busy, at almost three times the fleet's average load.
Against [that version's targets](release-0.2.0.md#targets):

- **A site's loss meets 5 s at 88 hosts, if the object store keeps up.** The successors read 350 MB with 2,600 GETs. With one core instead
  of four for each store machine, a09e229 took 10.9 s. At 24 hosts the target is missed: 96% of the flights were written within 3.5 s.
- **A host's failover misses 2 s.** The generator's timeouts hold back its first write until 1.5 s. Each of 16 successors then needs about a
  second of its spare core for 1,875 first calls.
- **The p99 is 12 to 20 ms above the floor's**, not 2 ms. The next section divides that.

The generator retries through a random host, which may be dead, and doubles its timeout each time. At 88 hosts its slowest holds came when
partitions returned to the site that had been cut off. The 234 planned moves of that run took a median of 0.36 s, 13 took over 0.5 s, and the
slowest 0.73 s.

### Latency at the fleet's average load

24 hosts at 11c9415, each with 30,000 flights and 208 cold holds/s, and one flight with 3,000 holds/s. Every call was sent at once. Each of
two runs lasted 20 s, and no call failed. The cells are p50, p99 in ms.

| Site | Floor | Cold hold | Hot hold | Read |
|---|---|---|---|---|
| With the hot flight, 4-core hosts | 18.3, 22.8 | 21.8, 30.0 | 24.8, 35.2 | 2.7, 7.7 |
| With the hot flight, 2-core hosts | 19.3, 37.7 | 29.6, 103 | 33.1, 139 | 4.0, 48 |
| That site without it | 18.0, 21.5 | 23.6, 103 | | 4.2, 55 |
| The median of the six other sites, 2-core hosts | 17.9, 22.5 | 22.5, 32.3 | | 3.1, 8.9 |

A host times the floor itself, so the floor excludes the way from the client and back. A read shows that way: it took a median of 0.5 ms in the
host and 3.0 ms at the client. So of a typical cold hold's 4.6 ms above the floor, about 2.5 ms are these machines' network and the
generator. The other 2 ms are the call itself and the batching of a host that lacks idle cores. In all sites but one,
the p99 exceeds the floor's by about as much as a read's p99. **A flight of 3,000 holds/s needs a host with four cores.**

### Method

The hosts were virtual machines with 2 cores and 8 GiB, whose speeds differ by up to a factor of 2, in 8 sites that were 10 to 40 ms
apart. The third relay was 18 ms away. Their network costs over 100 µs of CPU time per packet. The object store had a median latency of 40 ms
and no request limit. It ran on 8 machines with 1 core, 8 with 4 cores, and 40 with 2 cores. The largest run had 80 load generators, of which
one failed before the load.

Each host had 30,000 unpadded flights of about 40 KB and took 400 cold holds/s. Hot flights of 300 holds/s carried about 30% of the
load, beside reads, declined holds, retries, expiry and new flights. Every answer was checked. Clients used no TLS, and gave up
a first attempt after 1 s. Generators sent their calls every 20 ms, which adds about 15 ms to the last two rows. The other latencies are those of
a further 200 holds/s per generator that were sent at once. After a site's loss, its other hosts' flights got only their usual load.

`scripts/fleet-benchmark` runs each machine's part. It destroys a node by dropping its packets, killing it and deleting its data.
With the options that name the machines, the two larger runs were as follows. The smallest had one hot flight per generator.

```sh
scripts/fleet-benchmark ... start
scripts/fleet-benchmark ... --start-at TIME --duration 110 --destroy-at 21 --pause-at 35 --slow-store-at 45 --cut-at 65 \
  --cold-rate-per-host 400 --hot-flights-per-generator 6 --hot-rate-per-flight 300 --send-interval-ms 20 \
  load --max-size-kb 0 --floor-rate 10 --max-in-flight 2048
scripts/summarize-fleet-benchmark RESULTS_DIRECTORY
```

The runs at average load had `--cold-rate-per-host 208`, no fault and no send interval. `--hot-rate-per-flight` was 3000 on one generator and 0
on the others.

## Results on one machine

```sh
scripts/local-fleet-benchmark --faults target/release/pindb --entities 10000 --max-size-kb 0 --hot-entities 3 \
  --hot-rate 300 --cold-rate 700 --duration 52 --floor-rate 10 --no-server-metrics
```

This runs `pindb dev` with 200 nodes in 40 sites that are 10 ms apart. At 61f1b4e, on 20 cores and one disk, it was ready in 7.5 s and served 1,004
holds/s. No call failed, all 54,103 holds were found, and no healthy host was failed over.

| Fault | Slowest hold |
|---|---|
| A host and two of its relays killed | 1.0 s |
| A host paused for 5 s | 1.0 s |
| Object store slowed to 1 s for 10 s | 0.03 s |
| A site killed | 0.95 s |
