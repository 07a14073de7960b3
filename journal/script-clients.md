# HTTP/2 in the TypeScript and Python clients

[Batches](batches.md) later made the libraries affordable, and the clients' own framing was deleted.

**The problem.** Both clients used one HTTP/1.1 connection per attempt. 1,500 concurrent TypeScript calls over TLS timed out, an asyncio
call cost milliseconds of CPU time, and a stopped owner cost 3 s. The aim was the [algorithm of the Rust client](client-routing.md) at
50 µs of CPU time per call in TypeScript and 200 µs in Python. [Performance](../docs/performance.md#the-typescript-and-python-clients) has
the results: asyncio meets its aim, and TypeScript and the blocking client miss theirs.

In runs that alternated with those, the previous clients needed this many µs per call:

| Client | Without TLS | With TLS |
|---|---|---|
| TypeScript | 1,291 to 2,070 | Calls failed at their deadline in every run. |
| asyncio | 5,507 to 6,030 | 6,485 to 7,263 |
| Blocking | 3,388 to 3,719 | 3,440 to 3,813 |

## Libraries

Each candidate sent a small POST to one node without TLS, with no routing, timers or retries. The machine was busy with other work.

| Library | µs per request, three rounds | Remark |
|---|---|---|
| `node:http2` | 132, 104, 92 | Still falling as the compiler warmed up, over 5,000 requests a round. |
| undici 6, `Pool` | 109, 99, 73 | Likewise. HTTP/1.1, so it has no pings and a socket per call. |
| h2 | 265, 263, 247 | Only the state machine, without asyncio. |
| jh2 | 157, 158, 152 | Likewise. |
| pyreqwest | 176, 130, 125 | The process aborted at exit. We did not try to get ping results from it. |

No Node.js library reached the aim even alone, and the Python ones left 40 to 75 µs for everything else. So each client has its own framing
and HPACK layer, and takes the HPACK tables and XXH3 from libraries. The whole asyncio client costs about what jh2 costs alone. The price is
protocol code to maintain. It is tested against three other implementations: hyper, nghttp2 and h2.

## What was tried

- **A cache of decoded header blocks** in Python was a wrong guess. Every response has a new `Pindb-Request-Id`, so it could never hit.
  Both decoders now skip the values that the client does not read. They then do not know the entries' sizes, and keep the newest 128
  entries, which is all that a table of 4,096 bytes can hold. Decoding strings had been 5% of a TypeScript profile. The gain was not
  measurable by itself, because the machine's load changed.
- **Garbage collection** was the largest item in the TypeScript profile, at a fifth of the samples. We suspected that the discarded tables
  of a `Map` or `Set` keep finished requests reachable. An array of requests, and clearing a finished stream's fields, took a call over
  TLS from 83 to 65 to 67 µs. Pinned to one core and without TLS, it made no difference: 54 µs before, and 53 and 63 after.
- **The blocking client** runs the asyncio code on one background thread, so the algorithm exists once and threads share connections. With
  32 threads a call cost 591 µs, and 502 µs once the event loop was woken outside the lock (one run each). Keys made without a system call
  gained nothing. Pinned to one core it cost 259 µs, and 212 µs with 256 threads, so about half is the cost of passing the GIL between cores.
- **Spacing writes**, as the Rust client does, was not built. The timers of both runtimes have a resolution of 1 ms, which is about the whole interval.

## Failover

Six local nodes had no added delay. Each client ran 8 callers that incremented one counter, all clients at the same time, and the
TypeScript ones in one process. The table has the slowest call in seconds, as the range of three runs, and in parentheses one run against nodes of
version 0.2.0. Every increment was applied exactly once.

| Client | Owner stopped | Owner isolated | Owner killed |
|---|---|---|---|
| TypeScript, before | 3.05 to 3.16 (3.09) | 3.10 to 3.22 (3.10) | 0.87 to 1.04 (0.99) |
| TypeScript | 1.03 to 1.08 (0.99) | 1.10 to 1.17 (1.07) | 0.90 to 1.35 (0.92) |
| TypeScript with `fetch` | 1.06 to 1.76 (1.12) | 0.97 to 2.13 (1.61) | 0.87 to 1.70 (0.87) |
| asyncio, before | 3.13 to 3.24 (3.16) | 3.24 to 3.72 (3.20) | 1.03 to 1.28 (1.09) |
| asyncio | 0.89 to 0.95 (0.90) | 1.02 to 1.04 (1.04) | 0.87 to 1.02 (0.85) |
| Blocking | 0.90 to 0.96 (0.90) | 1.03 to 1.06 (1.06) | 0.86 to 1.02 (0.84) |

After a kill the new TypeScript client was up to 0.35 s slower than the old one, at a load average near 70 on 32 cores. The cause is not known.
