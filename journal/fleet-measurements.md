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

The last five runs used 1c122e1.

## Wrong guesses

- One core per host looked sufficient from the CPU time per write on loopback. On these machines the node's own process
  got less than half of the core; tunnels and virtualization took the rest. This is why `pindb bench --send-interval-ms`
  exists: with it and 25 ms batches, calls share packets. It adds up to that much latency, so it is off by default. Its gain
  was not measured apart from the batch interval's.
- The first simulated cold starts looked slow, and an election storm was suspected. The simulation was starting its nodes
  one after another, each after an object store read.
- A fault schedule that was rehearsed on 104 machines was assumed to keep its timing on 1,000.

## Next

1. Batch forwarded calls, and have clients return to the owner sooner, so that an overload stays on its host.
2. Let the batch interval rise by itself when a host lacks CPU.
3. After the loss of a site, restore requested entities before prefetching takes the object store's bandwidth.
