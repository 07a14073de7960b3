# Measuring the fleet

## Problem

Show 500,000 verified writes/s on separate machines, with faults. [Capacity](../docs/capacity.md) has the results. This
entry lists every run, the failed ones included.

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
