# The Worker in front

A booking back end needed a second fleet for its public API, and `export default { fetch }` deployed and never ran. Only the chosen options below were built. The others
were rejected by argument, and have no numbers.

## Where its code runs

| Option | Verdict |
|---|---|
| A hidden entity for each request | It needs an owner, a slot, a database and a quorum round, none of which the Worker has a use for. |
| A second JavaScript host | Timers, `fetch`, heap limits and the discarding of jobs would exist twice. |
| **A second implementation of `Turn`** | A request is an instance of the isolate pool, and a task drives it. Its storage methods are never reached. |

The Worker has a pool of its own. In a shared one, a public request that spins would hold an isolate in which an entity waits, and its interrupt would reset that entity.
Both pools count against one heap total, and the Worker's limit is three quarters of it, so no second budget was needed.

Its calls are a client's calls, at depth 0. Admission, refusals, restarts and idempotency keys therefore apply unchanged. The key is an option of `getByName`, which workerd
ignores, so one program runs on both. A key for every call was rejected: a keyed read is a write.

The first design kept a request alive while it had any socket. One that accepted an entity's socket and returned an ordinary response then held its slot for ever. Now only the client's socket counts.

## Streams between nodes

| Option | Verdict |
|---|---|
| Each chunk is a call to the entity | A pending read would delay deploys and moves, cost a quorum round, and run in another handler than the stream's source. |
| HTTP to the owner, as for exports | It needs a credential and a connection for each stream, and does not serve request bodies from an entity. |
| **The reader pulls batches from the node that has the stream** | One mechanism serves both directions and WebSockets. The entity's writes into it are gated tasks. |

A batch has an index, because a call that starts again after a reset carries the same handle, and would otherwise read a body without its beginning. The seeded test
`each_reader_gets_the_whole_body_or_a_prefix_and_an_error` fails at seed 35 if the index 0 is always accepted. A batch has up to 1 MiB, so a stream between sites 50 ms apart cannot exceed 20 MiB/s.

## Cron ticks

| Option | Verdict |
|---|---|
| At most once, from memory | A failover at 03:00 would silently skip a nightly job. |
| A built-in entity with an alarm | Its class would have to be hidden from listings, migrations and deploy checks, and something would have to create it. |
| **The owner of one partition, with a record in the bucket** | At least once. It costs a put for each tick. While the bucket is down, ticks still run unless the leader changes too. |

`each_tick_finishes_although_nodes_fail_during_its_run` fails at seed 0 if a tick is recorded when it starts, or if a new leader ignores the record. Both mutations run with the tests.

## Measurements

`node --import tsx tests/applications/measure-worker.ts`, with the development build (`opt-level = 1`) and 7 local nodes, on 32 cores with a load average of 100 to 140. The three
rounds alternate. **The target, under 1 ms added to a hold, is not shown by these figures.** A release build on an idle machine has not been measured.

| 2,000 holds with keys, on the owner | API | Hono route |
|---|---|---|
| One at a time, p50 | 2.28, 1.85, 1.61 ms | 3.45, 3.07, 2.63 ms |
| One at a time, the owner's CPU time | 0.97, 0.82, 0.71 ms | 1.99, 1.89, 1.61 ms |
| 32 at once, the owner's CPU time | 0.21, 0.20, 0.16 ms | 1.26, 1.15, 1.00 ms |

In a run at a load average of 160, the route added up to 2.8 ms to the p50. With 32 at once, about two thirds of the owner's samples are in QuickJS. In a tight loop, Hono with its `Request` and `Response` takes
45 µs, and the two clones of a call take 20 µs. A first guess blamed the difference on requests that rotate among isolates, but 1,500 sequential requests all ran in one. 32 at once do use 24 isolates, and
sharing fewer is untried: it would let one long request delay more of the others.

| 1,600 public requests at once, on the owner's two loops for calls | A hold through the API, p50 and p99 |
|---|---|
| None | 1.6 to 2.3 ms, 8 to 10 ms |
| Each runs 100,000 iterations | 1.8 ms, 4 ms |
| Each returns at once | 6.5 ms, 26 ms |

No hold was refused. The scheduler's share covers only turns, so the HTTP work of cheap requests still competes with holds on the event loops.

An entity's stream of 64 KiB chunks reached 145 MB/s through its owner and 118 MB/s through another node. Chunks of 100 bytes reached 68,000 a second on both paths.
