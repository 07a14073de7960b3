# Messages between entities

`ctx.send` must deliver exactly once through any failure, wake a sender that no request reaches, keep a bounded state on receivers, and cost a hold
little. The alternatives below were rejected by argument, and only the chosen design was built.

## Where a message waits

It is a row of the sender's database, so it commits, rolls back and is erased as any row is. Delivering from the change feed would need no table, but would wait for
the archive, and could not replace a message.

A new owner learns of it from `message_time_ms` in the commit's metadata. Sharing the alarm's time, as durable calls do, would have put timers into the alarm's
backoff and its listings. A dormant layer indexes an entity by one time, so an entity with both an alarm and a timer stays active. Indexing the earlier time would
lose the later one when its range is loaded.

## Deduplication

| Option | Why not |
|---|---|
| An idempotency key for each message | A sender that is down for longer than a key lives repeats it. |
| One position for each sender, kept for ever | A view to which each booking sends once grows without bound. |
| The same, with a release from the sender | It doubles the requests of a cold sender, and a crash leaks the row unless the release is durable too. |
| The same, with an expiry by the messages' times | A message that is old and undelivered needs a new time, and commit times can fall after a clock error. |
| **The same, and the receiver asks its oldest senders** | Chosen. It costs nothing below 4,096 senders. |

Asking is not enough, since a copy of an old delivery can arrive after the row is gone. So the inbox records the sequence of its latest removal, and an unknown sender must
name a later one, which proves that its read is newer. A receiver that has never removed a row accepts 0, so most first messages take one round trip.

A position starts with the sender's epoch. With the sequence alone, a sender from a backup could reuse positions that its receiver has passed, and those messages would vanish.
The epoch was not enough either. A copy can hold a sender's partition from before a move and its receiver from after it. The fork's first claim then repeated the epoch of the
receiver's row, and an end-to-end test lost the fork's first message without an error. So the bucket's identity counts forks, and that count precedes the epoch. Making a fork skip
epochs would have assumed a bound on the moves during a copy, and would have missed a sender whose partition the copy lacks.

## The deletion of a receiver

A deletion drops the inbox. At first, a message whose receipt was lost then ran again in the new entity, and so did a late copy of a delivery. That repeated its outputs, and brought erased data back.

| Option | Verdict |
|---|---|
| Move the inbox to the key store | It ties the promise to key expiry, and so to a clock. |
| Keep the inbox in a database that counts as deleted | A deleted name would keep pages for ever, and every test of existence would change. |
| Stop the messages that may have left before the deletion | A sender's new owner does not know which have left. |
| **Treat the deletion as the removal of every row** | Chosen. It needs only the two rules of the inbox's cleanup. |

So the deletion asks each sender first, and runs no new message meanwhile, or a busy sender would never be finished. Afterwards the name's sequence takes the place of the latest removal. The commit that creates the name again
stores it in a new inbox. That costs one page, and only for a name that was deleted. Creating that row at the first message would have cost every receiver a round trip.

The cost is that a deletion depends on up to about 4,000 senders. If one does not confirm, it fails with that sender's name.
`random_deletions_neither_lose_nor_repeat_a_message` loses receipts and replays deliveries in 30 seeds.
We argued that a forced deletion must forget a run. That was wrong: it now copies the inbox to the key store, whose rows expire, so no name keeps pages for ever. A receipt is three rows, because
only `request_hash` is free, and a position in `sequence` would stall the expiry. A repeat remains if the inbox is damaged or the sender asks after the lifetime of keys, so an ordinary deletion still waits.
On four nodes, eight deletions of a receiver with up to 1,200 busy senders all succeeded, and 5,027 messages ran once each. They took 0.2 to 2.2 s. The earlier build took 0.4 to 2.1 s, since that receiver also sends, and a deletion waits 2 s for that.

Forks of a backup are the subject of [message-cut.md](message-cut.md).

## Failures

Setting a message aside after a few attempts keeps a sender going, but a bad deploy of a minute would then reorder every stream. Waiting costs only time, and a deploy repairs it.
Timers have no order, so a failed one steps aside, after the receiver has recorded that its old position can no longer run.

At first every due timer waited while the backlog was half full. Failed timers count toward the backlog, so once they filled half of it, none was retried, and no deploy could
repair the sender. Only a timer's first run waits now, since a retry adds nothing to the backlog.

A full backlog refuses the commit. An exception from `send` would let a `DurableObject` keep the write and lose the message.

## Cycles at the limit

Twice the limit for a message's own method only moved the deadlock. Never refusing such a method would let a failing receiver's backlog grow without bound, since 250 ms for each delivery
bounds nothing. So a delivery carries how full its sender's backlog is, and the limit refuses it only if the receiver's is fuller. The fullest entity of a cycle always advances.
An entity whose method sends two messages to itself for each one therefore grows until its database is full.

That rule alone ended the deadlock of two accounts, but acknowledged only 37 of 1,200 transfers in 40 s: each delivery of up to four large messages still waited 250 ms for its response. That delay now applies only
to a delivery that adds to a fuller backlog.

## Retries of timers

All due retries used to return to the queue at once, and each failure costs three round trips. The outbox is ordered by due time, so a limit for each receiver needs more than a `LIMIT`.

| Option | Why not |
|---|---|
| Let the receiver pass a failed timer | After a lost response, the sender would count it as delivered. |
| Postpone the surplus again | It rewrites every row at each delay, and a repaired receiver would need several delays of 26 s. |
| Scan all due rows in each step | Up to 50,000 rows every few milliseconds. |
| Use the stream's batch size as the limit | It also counts undelayed messages, so a busy sender would queue hundreds of retries. |
| **Read each due key once into memory, and queue a window of 1 to 64** | Chosen. The window grows only while retries succeed. |

First runs are not limited, so a message still waits for the first failure of each timer ahead of it.

## Throughput

One request for each message would wait for a quorum round trip each. A delivery is one request of up to 4,096 messages, whose turns share log records, and only its last response
passes the output gate. If each message went to the end of the receiver's queue, a flight with 1,000 waiting holds would run one of its own timers for each 1,000 holds. So a delivery
runs ahead for as long as it has waited, up to 20 ms.

## Measurements

A development build (`opt-level = 1`), six nodes on one machine, sites 10 ms apart, and a four-statement hold with an idempotency key through `/v1/batch`. Other builds kept the
32 cores at a load of 25 to 240, so compare only within a row. CPU time is in µs for each hold, and a range covers three alternating runs.

| | No message | Plain | Replacement key | Timer |
|---|---|---|---|---|
| One flight, 12,000/s: the sender's host | 67 to 68 | 80 | 73 to 82 | 75 to 81 |
| The same: all nodes | 101 | 125 to 132 | 104 to 118 | 108 to 114 |
| 2,000 flights, 500/s: all nodes | 1,200 to 1,316 | | 2,104 to 2,328 | |

| Time from a hold's turn to the view's, in ms | Load | Plain: p50, p99 | Replacement key |
|---|---|---|---|
| 3,000/s | 30 to 36 | 36, 57 and 45, 80 | 23, 31 in both runs |
| 12,000/s | 25 | 47, 80 | 18, 23 |
| 12,000/s | 176 to 224 | 61, 113 to 123, 701 | 24, 34 to 26, 46 |
| 3,000/s, sites 80 ms apart | 245 | 285, 434 | 131, 311 |

With a key, the time is that of the messages that ran. The view can be older by the interval between them, which was about 40 ms at a load of 36. 30,000 holds/s were not reached with messages in this build.

- A cold hold with a message costs 1.8 times as much, because it takes three commits: the hold, the view's, and the receipt.
- One delivery is in flight for each receiver, so a message can wait for a whole round. That is most of the time at 80 ms.
- I expected the outbox's insert to dominate. A profile gave JavaScript 40% of the added time. Checking and encoding plain arguments in Rust took a send with a key
  from 6.9 to 4.7 µs in a loop. A structured clone takes 9.9 µs.
- A delivery that names no sequence of its receiver needs no quorum round. Dropping that round changed the cold figure by less than the noise (2,196 and 2,588 before).

## Checks

`pindb-simulation --messages` found no violation in seeds 0 to 599. Its first backlog limits, 16 to 200, were never reached in 16 seeds, so they are now 12 to 40. One of the first twelve
seeds catches each of five mutations. A runtime test found that the first inbox cleanup ignored the senders that arrived during its pause.
