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
`each_reader_gets_the_whole_body_or_a_prefix_and_an_error` covers that. A batch has up to 1 MiB, so a stream between sites 50 ms apart cannot exceed 20 MiB/s.

## Cron ticks

| Option | Verdict |
|---|---|
| At most once, from memory | A failover at 03:00 would silently skip a nightly job. |
| A built-in entity with an alarm | Its class would have to be hidden from listings, migrations and deploy checks, and something would have to create it. |
| **The owner of one partition, with a record in the bucket** | At least once. It costs a put for each tick. While the bucket is down, ticks still run unless the leader changes too. |
