# One rule for copies, and no queue in the client

**The problem.** A client could not tell a slow link from a paused node, so each estimated its bandwidth from uploads, pings and overtaking
responses. The manual needed six rows for that, each added by a fix, and two regressions stayed open: behind an HTTP proxy a large call waited
20 s for a paused node, and a call beside downloads was never copied. Each client also queued calls by entity for a connection's streams.
Calls to a dead host's entities, which a healthy node holds until their deadline, filled those streams and delayed calls to that node by many seconds.

## Copies

A request is sent again when its connection fails, a lookup names another owner, or 3 s plus 1 s per MiB pass without a part of its response.

| Option | Why not |
|---|---|
| No pings, only lookups | [An earlier measurement](script-clients.md) gave a worst failover of 2.1 s against 1.4 s. A ping is the test of a connection, so it stays under the first condition. |
| Silence counts for any body | On a slow link the ping waits behind the body. Each copy would make its own connection silent, and cause the next one. Not built. |
| 32 KiB/s, as before | That is the 20 s wait. |
| Count an upload's progress | The node's stream window is 1 MiB, so a slow link shows no progress for that much. Not built. |

**The cost is needless copies on slow links.** These are the Rust client's former tests, with a limit on each connection's bandwidth. Every call succeeded.

| Link | Transfer | Requests before | After |
|---|---|---|---|
| 100 kB/s | One upload of 500 kB, with an `attempt_timeout` of 1 s | 1 | 3 |
| 100 kB/s | 25 responses of 40 kB | 25 | 45 |
| 16 kB/s | 5 responses of 40 kB | 5 | 12 |

Where copies share one link, a transfer that needs most of its deadline can now miss it. The remedy is a longer `attempt_timeout`.

Six local nodes were 10 ms apart, on a machine with a load average of 60 to 100. All clients sent 100 calls/s to one flight at the same time, and none failed.

| Slowest call in s, three runs | Owner stopped | Owner killed |
|---|---|---|
| Rust | 0.66; 0.65; 0.91 | 0.32; 0.43; 0.45 |
| TypeScript, before | 0.70; 0.64; 0.89 | 0.33; 0.43; 0.45 |
| TypeScript | 0.70; 0.67; 0.97 | 0.33; 0.43; 0.48 |
| Python, before | 0.69; 0.65; 0.89 | 0.33; 0.45; 0.45 |
| Python | 0.72; 0.64; 1.04 | 0.32; 0.48; 0.48 |

At peak, with 500 unpadded flights, `pindb bench host-pause` had a slowest hold of 0.84, 0.83 and 0.83 s, and no failure.

## Streams

| Option | Result |
|---|---|
| Share streams by owner instead of by entity | It needs routes, which a client behind a load balancer may lack, and a second level to keep entities apart. Not built. |
| The node refuses ownerless calls past half of a connection's streams | It does not help behind a proxy with 128 streams, or against 0.4.0. Not built. |
| **Open a further connection when the streams run out** | With 6,000 ownerless calls waiting, the slowest of 50 calls to a healthy host took 0.1 s, and a second client's 0.2 s. |

No call then waits for a stream, so the per-entity share, the window after a refusal and the order of late calls were deleted with the queue.
The node [refuses on arrival](../docs/overload.md), which needs it to see the whole load. The retry budget still bounds retries.
A burst of 50,000 holds to one flight had no failure in any client, and took 10.0 s instead of 8.8 in TypeScript and 17.4 s instead of 17.8 in Python (one run each).

## One suite

`clients/conformance` drives each client as a process against scripted nodes and a local cluster. Its first run found no difference between the clients.
One wrong guess surfaced there: batches of one frame arrive in order only while the flow control window has room. The scripted node's window of 64 KiB reordered them, and a node's is 8 MiB.
