# Tuning the peers

**Problem.** A ratio against a badly configured peer says nothing. These are single runs of 5 s on a 32-core virtual
machine at 153bf53, of PostgreSQL 18 with early lock release. The machine's host was busier in the first two rows, so only
large differences count.

| WAL segment | p99 at 330 holds/s | One flight, 64 clients | One flight, 256 clients | Cold flights, 256 clients |
|---|---|---|---|---|
| 1 MB | 16.2 ms | 3,446/s | 2,616/s | 7,727/s |
| 16 MB (its default) | 49.3 ms | 3,927/s | 2,573/s | 9,641/s |
| 256 MB | 14.9 ms | 5,187/s | 4,035/s | 13,360/s |

- `pg_receivewal` fills each new segment with zeros before it uses it, all five receivers at once. The first guess was that
  small segments would make these stalls short. Large ones make them rare, which is better here: 256 MB is the setting.
- The first pool had 256 connections, to cover the round trip. At 3,300 holds/s it collapsed, with medians of 0.9 to 3.3 s
  and over 3,000 µs of CPU per hold, although 64 closed-loop clients sustained more than that rate. Open-loop streams now
  have 64 connections each.
- The primary runs without fsync and full-page writes, since a pindb owner does not sync its own disk either. That favours
  PostgreSQL; it was not measured by itself.

workerd runs the example's own class, without alarms or eviction. Its cluster's bucket is one round trip away, not the
40 ms of pindb's object store. Neither peer was profiled.

**Outcome.** With 64 connections and 256 MB segments, PostgreSQL's p99 at 3,300 holds/s fell from over a second to 13.8 ms,
the same as pindb's at d3329de. The expected advantage in latency was an artifact of an untuned peer.

Unreplicated workerd stopped accepting connections at 3,300 holds/s in three of three runs; the cause was not examined.
That ended its sweep before the closed-loop runs, so those now come first, and a peer that fails under overload ends only
its own sweep.

**A shorter sweep.** Three whole sweeps of five systems took too long to be run. Later rounds now repeat only the reported
loads, and the defaults ran to the end in 407 s on 12 shared cores. Each replicated peer has its own floor probe, because
pindb's floor came from another run and another delay mechanism. In that run, PostgreSQL with early lock release was 5.1 ms
above its floor and pindb 2.2 ms, and their read p99s were 1.65 and 1.94 ms. At 3,300 holds/s, twice its capacity, the workerd
cluster's open connections exhausted the generator's file descriptors.

On an idle machine the same sweep aborted twice, at the workerd cluster. It opens thousands of connections to its bucket, and the
delay proxy's four threads for each exhausted the process's memory mappings. The proxy now serves 2,048 connections at a time.
The cluster's cold saturation then failed with status 500, so the sweep omits it. In the one run that had finished, it cost 4,426 µs
per hold against 971 on one flight, so no reported figure depends on it.
