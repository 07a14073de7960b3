# Many calls in one request

**The problem.** HTTP/2 took 15 to 19% of a hot hold's CPU time, and the TypeScript and Python clients had their own framing and HPACK because
[the libraries cost too much for each call](script-clients.md).

## Design

| Decision | Reason |
|---|---|
| The calls of a batch are futures in the connection's task, and go through the router like single ones | There is no task for a call, and one implementation of admission, forwarding and order. |
| The response's head waits for the first answer | Both share a write, and a batch that ends at once is an ordinary response. |
| The calls are polled even while the client does not read | Otherwise an unread response would keep calls past their deadlines and block a move. |
| A malformed call fails alone, and an unknown field is malformed | A misspelled `idempotency_key` must not pass. Only such a body is parsed twice. |
| A line has `status`, `owner_url` and `retry_after_ms`, and a call can be `read_only` | A client treats a line like a response, and reads and writes share a batch. |
| A client's batch has at most 16 KiB, about 90 holds | It is one frame, and takes a short slice of the node's event loop. |
| A lone call keeps its own route | That route is needed for 0.4.0 anyway, and the call can be cancelled alone. |
| SQL is not batched | A long query must stop when its caller leaves, and a call in a batch cannot be cancelled alone. |
| The Rust client no longer spaces its writes | No call waits for a batch to form. [The spacing](client-routing.md) had saved packets at peak. |

Reversing the order of the calls, or pausing them with the response, each fails a test of tests/end_to_end/batches.rs.

## Order under faults

An independent record of 54,000 batches under faults had 8 whose calls ran out of order.

| Batches | Cause | Outcome |
|---|---|---|
| 3 | The connection to an owner failed, and the owner kept the entity. Calls kept their order only across a route change, and retried an unchanged route on their own timers. Isolating the forwarding node for 3 s shuffled 40 keyed calls in 4 of 4 tries. | The first timer now resumes all of the entity's retries in order. None of 4 tries was shuffled. |
| 5 | A call without a key and without effect was repeated on the next owner, after the later calls had committed. | That is linearizable, and the manual now states it. |

In 35,000 batches after that change, keyed calls overtook a write without a key in 3. Such a write waits for its first attempt's reply or for a probe, since it cannot be sent twice.
A draining partition also serves short methods while longer ones wait for the next owner, so a planned move reverses a batch of a long and a short call.

The order now holds by construction:

| Mechanism | Covers |
|---|---|
| An attempt that is forwarded or repeated names its predecessor, as calls between entities do. The owner holds it until that has arrived. | Failovers, path changes and lost connections. A first attempt on the owner needs no name, so a hold pays only four uncontended locks. |
| A drain that has refused a connection's call refuses its later calls to that entity. | A short call behind a long one. Failing the long call instead would have made planned moves fail calls. |
| A call without a key is not repeated once a later call of its batch may have run. | A read or a declined call that has run, and whose reply was lost. |

Waiting for each answer before the next call was rejected: it costs a round trip for each call, and a call may wait for a later one.

A repeated call with a key [carries the keys of its later calls](bugs/known_refused_keyed_call_runs_after_later_call_of_batch.md), and the owner refuses it if one of those has run.

## The Rust client

One server build ran on nine local nodes 10 ms apart, and the former and the new `pindb bench` alternated for 4 s each. The load average was 55 to 90 on 32 cores,
so rates and latencies are noise. Cells are µs of CPU time per hold, in three runs.

| Load | Host, before | After | Generator, before | After |
|---|---|---|---|---|
| One flight, saturated | 107; 100; 105 | 95; 93; 96 | 31; 28; 29 | 19; 18; 20 |
| 2,000 flights, saturated | 201; 197; 202 | 163; 195; 194 | 39; 43; 44 | 23; 32; 27 |
| Peak | 222; 209; 205 | 181; 217; 232 | 73; 77; 87 | 72; 87; 91 |
| 208/s | 770; 806; 1,000 | 891; 787; 769 | 311; 310; 297 | 310; 295; 316 |

The guess that batches would remove nearly all of HTTP's cost was wrong. The connection's task still had 20% of a saturated host: about 8 in the router and admission,
3 in parsing and writing lines, and 7 in HTTP/2, since answers that arrive apart make a closed loop send small batches. Below saturation there is nothing to batch.

A local call then lost three allocations and a lock, which only a call that waits for a route needs. In three simultaneous pairs on a later build, the host took
60, 68 and 75 µs instead of 61, 69 and 77, and the calls' futures 10.5 to 11.8% of it instead of 12.2 to 13.3%. Each call still has a timer, about 1% of the host, and
allocations for its future, key, method and response channel.

## TypeScript and Python

Six local nodes without delay, on the same loaded machine. Cells are the client's µs of CPU time per hold, in two alternating runs.

| Client | Concurrent calls | Own framing | Library and batches |
|---|---|---|---|
| TypeScript | 1 | 587; 642 | 1,214; 1,207 |
| TypeScript | 1,500 | 58; 58 | 64; 60 |
| Python, asyncio | 1 | 512; 503 | 1,000; 994 |
| Python, asyncio | 256 | 141; 161 | 146; 155 |
| Python, blocking | 32 | 260; 262 | 472; 454 |

**Batches pay for the libraries only under load, and only for calls.** A burst of 15,000 SQL requests took 4.7 s instead of 1.8 in TypeScript, and 13.8 s instead of 3.4
in Python (one run each). Python's `h2` also visits every open stream for each new one, so a connection gets at most 256. It takes a `GOAWAY` for the connection's end,
which a subclass prevents.
