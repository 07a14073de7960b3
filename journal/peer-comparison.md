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

## Rivet

Rivet 3.0.0's npm packages hold the engine's binary, and run without a network. The set-up was chosen in runs of 2 to 7 s on a
machine with a load average of 40 to 100 on 32 cores, so only the ratios below mean anything.

| Choice | Tried | Result |
|---|---|---|
| Calls | HTTP to an actor's id, which its documentation calls the fastest address, and a pipelined WebSocket, both from its own client | An empty action took 5.6 times less server CPU on the WebSocket, and a hold 17% less. Kept the WebSocket, in its documented JSON encoding; the binary encodings were not compared. |
| The hold | The example's statements in `db.transaction`, and one statement with a trigger | The trigger doubled one flight's rate and took 43 to 48% less CPU. Kept it, as PostgreSQL has its procedure. |
| Storage limits | The defaults, and higher ones after Rivet's published benchmark | With the defaults, commits failed with `QuorumUnavailable` while 1,000 flights were created. With the higher ones, none did. |
| A new actor | Loading it at once, and after one sleep | Two new actors refused 765 and 968 holds, from about the 1,015th on. Two that had slept refused none. Rivet's own benchmark also writes to an actor that has slept. |
| Clients | 8 and 64 on one flight, 64 and 256 on the cold ones | No difference on one flight; 256 was a quarter faster on the cold ones. The sweep tries all four. An actor refuses more than 128 waiting statements, which is how it fails in overload. |

Not tried: other numbers of Node.js processes and storage partitions, later versions, the Rust SDK, and application code that
gathers several holds into one transaction. Three engines behind the delay proxy would give it pindb's durability, but an actor
commits one hold at a time, so a 10 ms round trip would bound a flight near 100 holds/s. One engine is the set-up that favours it.
Memory per idle flight is not measured, since an open WebSocket would be counted with each.

## The figures before 0.5.0

These medians of three runs are of a release whose reads used a lease. [Performance](../docs/performance.md#beside-the-peers) has the present ones.

| | Hold p99 at 3,300/s, ms above the floor | Read p99, ms | Holds/s on one flight | Least CPU per hold, µs |
|---|---|---|---|---|
| pindb | 2.6 | 1.7 | 29,129 | 89 |
| PostgreSQL, with early lock release | 2.5 | 1.2 | 5,545 | 717 |
| PostgreSQL | Above its capacity | 0.9 at 55 holds/s | 78 | 713 |
| workerd, unreplicated | Above its capacity | 47 at 1,100 holds/s | 1,653 | 498 |
| workerd, as a cluster | Above its capacity | 15 at 1,100 holds/s | 1,676 | 1,092 |
