# Client routing

**The problem.** The clients cached owners per entity, so with 72 million entities nearly every call was forwarded. They noticed
a dead host after 3 s. The benchmark hid both, because it had a client of its own. The [algorithm](../docs/internals/client-algorithm.md#the-client-algorithm)
that replaced this is in the manual; this entry has its reasons, and the measurements of the Rust client.

## Routes

A group's table is loaded whole, and one route is repaired through the entity's location. A new response header with the
partition's range would save that request, but version 0.2.0 already serves the location. So one mechanism also learns the
routes of a cluster that has no table. The table has no epochs, which keeps it small. A stale reload can therefore undo a repair,
and the next call repairs it again.

Pings do not find an owner that is cut off from its relays but not from clients. Treating a node without responses as silent would
send every long call twice. A waiting call instead asks another node for the route, which costs one lookup per partition.

## Packets

Nine 2-core hosts 10 ms apart, `peak` with 2,000 small flights for 10 s, one server build, three alternating rounds. The segment
counts are the generator machine's, and include those of the tunnel between the machines, so only their ratios have a meaning.
Steal time on the owner was 0.05 to 0.25 cores.

| Generator | TCP segments sent per second | Hot p99, ms | Cold p99, ms |
|---|---|---|---|
| The benchmark's former client (hyper's pool) | 12,092; 14,326; 13,276 | refusals; 134; 191 | 73; 50; 61 |
| h2, one write per event loop iteration | 8,268; 9,305; 8,179 | 194; 150; 539 | 56; 43; 74 |
| **And writes 1/16 of the latency apart** | 5,273; 5,348; 5,394 | 83; 118; 95 | 46; 45; 43 |
| And writes 1/8 of the latency apart | 4,864; 4,882; 5,061 | 251; 200; 110 | 54; 53; 52 |

The guess that fewer packets would free 0.2 cores of the owner was wrong: its machine used 1.43 to 1.60 cores in every variant. It
was near saturation, where batches grow and shrink to fill the time. The p99 is noisy, but 1/16 had the best worst run.

Tokio's timers round up to a millisecond, which is longer than most of these waits. So a write waits only on a connection with 16 open
calls, where the next call is expected within the interval and ends the wait.

h2 never indexes `:path` or `authorization`, so each request carries its token. Only another HPACK encoder would avoid that.

## Faults

The same machines with 1,000 unpadded flights, two alternating rounds. The first two rows are against servers of version 0.2.0,
which have no standbys. No call failed.

| Slowest hold, ms | Former client, hot | Cold | New client, hot | Cold |
|---|---|---|---|---|
| 400 ms pause | 643; 604 | 495; 485 | 687; 910 | 436; 434 |
| Silent death | 1,663; 1,336 | 1,182; 1,117 | 2,091; 1,658 | 1,373; 1,149 |
| Silent death, servers with standbys | 1,179; 1,186 | 1,099; 1,085 | 1,294; 1,135 | 1,075; 965 |

The former client of the benchmark gave up on an attempt after 1 s, which suited these runs; the shipped one waited for 3 s. The hot
flight's slowest call is worse than with the former. The likely cause, which was not isolated, is that copies through several
forwarders overfill the entity's queue of 2,048, so that some of the oldest calls get 429 and back off.
With standbys the difference is gone, and all flights were written after 1,201 and 1,018 ms instead of 1,742 and 1,657.

Two first drafts failed a test in which one attempt is never answered:

- A failed copy was not retried while the first attempt ran on a node that answered pings.
- A 429 narrowed the entity's window to its open streams, and only responses widened it. One long call then blocked its entity.

A retry budget that fails calls when it is empty would fail most of a hot flight's calls in an outage. This one makes them wait,
and successful retries refill it.

## The generator

| | Former client | New client |
|---|---|---|
| CPU time per hold in `saturation`, one run each on a busy 32-core machine | 33 µs | 24 µs |
| 12,000 cold holds/s to nine separate hosts, with the kernel's share | | 0.97 cores |
| Resident memory with 200,000 flights | | 87 to 103 MB |

The profile is flat: no function has over 6%. A fleet's 500,000 holds/s therefore need about 40 generator cores.

The client repeats only keyed requests, so flights are now created with keys. A flight's first hold thus no longer creates the
tables for keys, which makes cold holds cheaper than with the former generator.
The latencies of the two generators above differ by that too.
