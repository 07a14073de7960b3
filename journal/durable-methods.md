# Durable methods

## Problem

Killing or stopping an itinerary's owner during a payment left the card charged, the seats unconfirmed and the caller with
`call_interrupted`. The example avoided that with a hand-written state machine and an alarm every 2 s, which used up the entity's one
alarm and still could not answer the caller.

## How a new owner learns of an unfinished call

It must not open every database. Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A new field in the entity's metadata | It changes the log, segment and layer formats, and costs every commit a byte. |
| The metadata holds the earlier of the alarm and a periodic wake-up | The value does not say which it is, so every `getAlarm()` of every entity needs a query. A running call needs commits to renew the wake-up, and a successor waits for it. |
| Steps in a JavaScript library, on the key-value table and the alarm | It cannot join a retry to the call, and `deleteAll()` would lose the call. |
| **Alarm time 0 as a marker, with the real alarm in the database meanwhile** | No format changes. The marker is always due, so a successor resumes at once. Other entities pay one comparison per new instance. A point-in-time restore carries it with the rows. |

The cost is that listings, which read only metadata, show 0 during a call, and that each durable call causes one alarm job that finds
nothing to do.

## Decisions

- A call is stored by its first transaction, so the output gate keeps its first request back until the row is durable. That lets the row id be
  random, and step keys derive from it. A key derived from the sequence would be reused after a restore.
- A step [ends its turn](#when-a-step-commits).
- An attempt is counted in its own commit. In the method's first turn, the count would be rolled back by the very failures that it must bound.
- A step's exception is stored. Otherwise a resumed run could take the success branch after the first run had begun to compensate.
- A call that a rollback cancels (X3) is resumed. Failing it would let an unrelated call's exception end a paid booking.
- Such a run is taken off the count again if another call caused the rollback. At first it counted, and in the audit, whose calls roll
  each other back on purpose, one call took 127 s, which equals seven doubled delays. A rollback that the call itself or the constructor
  causes still counts, because it can recur in every run.
- The tables are created on first use, so other entities do not grow.

## When a step commits

At first a step's result only joined the open transaction, since the gate orders it before the next request. That was wrong: a method
that threw right after its payment step rolled back the payment's row, and the call was final. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Commit in the middle of the turn | It would also commit half of the writes of other handlers in that turn. |
| Await `storage.sync()` | Each step would wait for the relays, although the output gate already holds back whatever follows. |
| Block other events until the commit | Consecutive steps would stay atomic only until the next failover, and each would stop the whole entity. |
| **End the turn with a timer of 0 ms** | One commit per step, at most one timer tick, and no round trip: three steps and the result make four commits while the log confirms nothing. |

Other calls can now run between two steps whose callbacks do not wait. A callback that throws keeps its writes: it may have sent a request, and
a rollback would end a shared instance at every declined payment. A handle's step runs as its call's code. Merely storing it under that call left it
with the permission and the failure of the call that ran the queue.

Two durable calls that roll back each other's turns used to be run one at a time. That mechanism is gone, so they finish only once the
delay between runs exceeds a run's length, and are otherwise abandoned.

## Results

A method with three steps that each wait and then write made 4 commits, against 3 as an ordinary call with a key. The entity grew from
20,480 to 28,672 bytes. The CPU time of ordinary calls was not measured.

`pindb chaos --seed 7 --duration-seconds 40` checked 395 bookings. Faults made 11 of them repeat their payment request, each with its
first key, and every charged booking had its seat. The scenarios `deploys`, `moves` and `rolling-restart` checked about 275 each and repeated no
payment, because an 800 ms payment ends within the drain. A test of the runtime therefore covers a deploy that cuts a step short.
