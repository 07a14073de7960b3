# Fewer packets from a busy client

## Problem

On eight virtual hosts, the batching client sent each about 4,500 packets a second for 11,000 holds: it wrote whenever its runtime had no other ready task. The virtual network's tunnel took about a core of each host,
and the loop for calls competed with it. Connections then lagged while the host had 0.8 idle cores.

## Measurement

The load generator can delay its sends. Two runs of `cc96a735` followed each other on the same hosts, with 200,000 flights and 11,000 holds/s each, and without moves. Latencies include the delay.

| Median of the eight hosts | Sent at once | Sent every 2 ms |
|---|---|---|
| p50; p99 in ms | 27; 78 | 21; 34 |
| Hosts with a failed hold | 1 | 0 |
| The host's busy cores; of those in the node | 2.9; 1.9 | 2.6; 1.9 |
| A generator's busy cores | 2.2 | 1.2 |

## Options

| Option | Result |
|---|---|
| Always wait 2 ms | Rejected: the peak load has only 1.5 ms above its floor. |
| Limit the writes per second | Rejected by reasoning: the peak load's rate is near a fleet host's, and the rate does not tell whether the host is busy. |
| **Wait 1 ms for each 64 calls in flight to the node, up to 2 ms** | Kept. The calls in flight are the rate times the latency, so the peak load has about 45, and the number grows when a node falls behind. Calls over a second old do not count, so long polls delay nothing. |

## What it gained

**The rule was not timed alone, and the full-size run shows no sign of the gain above.** Its generators were as busy as the small cluster's without the delay: 2.6 cores for 16,800 holds/s. Moves had spread each client's flights over many hosts,
most of which then got too few calls to share a packet. The TypeScript and Python clients have no such rule.
