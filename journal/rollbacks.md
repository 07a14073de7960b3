# Ending an instance at a rollback

**Problem.** An `Entity` rolls back its turn after an exception, and shared its fields between calls. So memory could outlive the writes that it described.
0.4.0 tried to find and repair that memory: [snapshots of fields](field-snapshots.md), guards on promises, a search for functions that a failed call had left, and their
revocation. That took eight QuickJS patches, and still left 4 of the README's 8 losses, one wrong answer and 8 failed calls. Each fix had added a row.

**Choice.** The instance is the unit of memory and of failure. [Transactions](../docs/transactions.md) has the eight rules. Systems that roll back on an exception
(Convex, SpacetimeDB, Restate) share no memory between calls, and those that share memory (workerd, Orleans) roll nothing back. A class now gets one or the other cost: an
instance per call, or the end of its shared instance.

| Calls that succeed | 0.4.0 | Shared instance | Instance per call |
|---|---|---|---|
| 100 waiting checkouts beside one rollback | 100 | 0 | 100 |
| 20 durable calls with a step of 500 ms, beside a rollback every 100 ms, in 4 s | 20 | 0 | 20 |

The middle column is why a stateless class gets an instance per call without declaring it.

| Rejected | Reason |
|---|---|
| Keep an instance that has no fields at the rollback | Calls can share an object through local variables after its field is deleted. |
| Roll back whenever any handler fails | A validation error would undo the write of the lock's previous holder. |
| Explicit rollbacks exactly as on workerd | A resumed call succeeds without its write; `random_programs` fails at seed 0. |
| One isolate for each busy instance | 411 KB instead of 13 KB each, and unsound once memory is full. |
| A separate instance for reads | It misses the writer's fields, so long polls hang. |
| Read-only permission for a whole turn | A read's timer can resume a writer. |

## What an instance per call costs

Instructions inside `Entity::handle_event`, from Callgrind on `call_cost` in the development profile. The first two rows are from the prototype's build, in which a shared instance took 169,100 and 27,200.

| | Hot hold | Hot read |
|---|---|---|
| 0.4.0 | 175,100 | 32,900 |
| Prototype, instance per call | 217,600 | 75,400 |
| Shared instance | 167,100 | 27,200 |
| Stateless class, such as the example's `Flight` | 167,300 | 27,200 |
| Class with a field that declares `instancePerCall` | 176,800 | 37,000 |

The calls of this benchmark leave their entity idle. Beside a waiting call, each call also constructs its `ctx`, which was not measured.

The prototype sent each such call through the tracked path, and built `ctx`, its id, its storage and the instance. Now the direct path constructs the instance, and a call that leaves the entity idle
passes its `ctx` on, and in a stateless class its instance too. Nothing can observe that: the class has no state, and an idle instance could be kept or dropped before, too.

A first plan also reused them on a busy entity. But the end of an instance revokes its `ctx`, so one call's failure would then break the queued job of an earlier call that had succeeded.

## Wrong guesses of the prototype

- **A failed first write kept a busy instance,** since each `UNIQUE` violation would otherwise end the waiting calls. Then `this.count++` before that write stayed, silently. With stateless classes
  isolated, only classes that have fields pay for ending it, and `transactionSync` avoids the cost.
- **Any failure ended a call's own instance,** with its timers and the continuations of its requests. A stateless class of 0.4.0 would have silently lost the second branch of a
  `Promise.all` that records a payment. Rule 4 is now the same for both kinds: an instance with work in progress survives, and the outcome is `unknown`.
- **An `UPDATE` that matched no row, an undone savepoint and a stored step exception counted as writes.** Each "sold out" then ended the instance.
- **A rollback inside a block, or in a turn of two calls, ended all calls** of a class with an instance per call. It now ends those of the turn.
- **Module-level limiters were left to rule 8 entirely.** 64 entities then called a bank through one, with a timeout: 32 calls got `not_applied`, and were charged later. A job can be queued in a limiter only
  behind other work, so an exception after a wait is now `unknown` if another entity of the isolate is busy, and none of the 64 is wrong. This needs no analysis, and errs only toward `unknown`. [A review](#attempts-to-refute-this)
  found three more cases.
- **Every call that a rollback had ended without an effect started again.** One that the rolled-back turn had woken then waited for that wake-up until its deadline. Only calls that did not run in the turn restart.

## Backpressure

A refused commit ends a shared instance, so the runtime asks the log first (`check_admission`). It does so only for what must commit, a keyed call or an alarm, and only while the entity has
work in progress, since the question takes the log's lock and an idle instance is a cache. The question assumes a commit of 16 KiB. With 0 it would admit exactly the commit that reaches the limit, which under
steady backpressure is every commit. A call without a key, which includes each entity call, may be a read, and reads must go on during an outage of the object store. So its write can still end a shared instance.

## A constructor that runs for a read

| Option | Result |
|---|---|
| Commit its writes, as 0.4.0 did | A read-only request has an effect. |
| Refuse them | No class that creates its tables in the constructor can be read when it is cold. |
| Roll them back after the first turn | A read that awaits loses those tables, and keeps fields that describe them. |
| Keep the transaction open while only reads use the instance, and drop both together (chosen) | Each cold read runs the constructor again. Any other request ends the instance, and its reads start again. |

A request cannot be rolled back, so such a constructor's entity calls are read-only and its `POST` throws. Pending migrations still commit: they are the deploy's effect, which any request may complete.

## What a node cannot know

Two known issues ended with rule 8: a function in a module-level queue that another entity runs, and a queue that runs a job with the permission of its loop. Consider this class.

```js
let value;
async put(text) { value = text; await scheduler.wait(1000); }
async send() { await fetch(URL, { method: "POST", body: value }); }
```

A keyed `put` waits, another entity's `send` posts the value, and the host dies. If `value` is an order, the request was `put`'s effect, and its retry must not run. If `value` is the latest exchange
rate, `put` had no effect, and its retry must run. The two programs have the same text and the same execution, so no analysis of code, heap or data flow can tell them apart. A closure in place of
the text changes nothing: 0.4.0 traced closures, missed the text, and refused the retries of calls that had only filled a schema's cache. Permissions are the same case: let `put` be read-only,
and `send` write `value` to a table. Whether that row is the read's job or the writer's use of a cache is not in the program.

A node could only treat every such program alike:

| Policy | Consequence |
|---|---|
| Commit the key at a call's first suspension | Too late: the first turn has filled the queue, another entity can post before that commit is durable, and backpressure can refuse it. |
| Make the key durable before any code runs | It prevents the second request. But each keyed call takes two round trips, no exception is `not_applied`, and a failover gives `call_interrupted` to every call in flight, in programs that share nothing. |
| Refuse all writes while a read's data may be in memory | No shared instance could write after its first read. |
| Bind stubs and `fetch` to an instance | The function can create another stub, and plain data needs none. |

So the rule defines ownership by the code that runs, as workerd does. What a node can know, it refuses: `ctx` throws in another entity's turn and after the end of its instance, and a refused job ends the
instance, so that a writing call that awaits it gets `unavailable`. The limit remains for `fetch` and entity calls in a module-level queue, and for the jobs of a shared instance's queue.

### Attempts to refute this

Another model ran p-queue, p-limit and async-mutex on a cluster, against 0.4.0 and this design. Four cases that had been left to rule 8 needed no heap analysis.

| Program | Before | Rule that ends it |
|---|---|---|
| A stateless call times out in a module-level limiter, behind a call of its own entity | `not_applied`, and p-queue then charged. p-limit and async-mutex lost the slot for ever, since the job was discarded. | The entity's other instances count like other entities, and such a failure keeps its instance. |
| It queues a job, and fails its validation in the same turn | The same | A pending promise of the turn counts like a wait. QuickJS counts them, so an ordinary exception is still `not_applied`. |
| A rollback ends a shared instance whose call waits in such a limiter | The node started the call again: 16 of 16 got 200, and were charged twice. | Beside a busy entity, the reset counts as an effect of the waiting calls, and stores their keys. |
| A batch resolves its promises inside `transactionSync`, which then fails, and a call awaits its promise later | 200 without the row | Promises have serial numbers, so the savepoint knows that it has settled an older one. This replaced the inspection of queued jobs. |

These attempts failed, so the limit stays:

| Case | Attempt | Why it loses |
|---|---|---|
| A queued job after a move, a failover, `ctx.abort()` or a refused commit | Count each wait beside a busy entity as an effect, and commit the key then. | On a loaded host that is every wait. A keyed long poll would postpone moves, and no call could start again after its isolate's loss. The job can still precede that commit, or the log can refuse it. |
| A job behind a read-only call, and the reverse | Refuse a read while a writing call waits, and the reverse. | That forbids long polls. An unawaited job also outlasts its call, so no rule about waiting calls covers it. |
| A job's write and exception under the call that runs the loop: 49 such rows stayed in 38,753 requests, none of them `not_applied` | Roll back whenever any handler fails. | See the rejected options. Only the job's function knows its call. |
| A flag or a timer reports a write of a rolled-back explicit transaction | End the instance at each explicit rollback. | `isSaved = true` and `attemptCount++` are the same kind of store. A shared class would then have no way to refuse a call without ending the others. |
| A module-level lock whose holder a rollback ends | Retire the isolate. | Busy instances cannot leave it, and each such rollback would cost a new isolate. It is a known issue. |

Only the last of these five was built, in c5924e97, where any discarded promise job retired the isolate. It was reverted: a call that succeeds and leaves a callback on a
module-level promise then also lost its isolate, which `random_programs_write_only_their_own_database` showed, and calls that already waited for the lock still timed out.

## Checks

`random_programs` runs on both kinds of instance. `read_only_constructors` interleaves reads, writes and SQL at random, and the log's tests compare `check_admission` with the appends that follow it.
Each of three mutations, applied by an edit, failed its test: write access for a read's constructor and an assumed commit of 0 bytes at seed 0, and ignoring busy neighbors in
`timeout_in_a_module_level_limiter_is_not_reported_as_not_applied`.

## The seat hold on a cluster

Four alternating runs of 872f9f56, which has the new rules but no detector of slow nodes, with the commands of [Performance](../docs/performance.md#on-one-machine).
Each median is within the range of 0.4.0.

| Median (worst run) | 0.4.0 | 872f9f56 |
|---|---|---|
| Hold p99 at peak: hot flight; cold flights, ms | 14.66 (14.84); 13.89 (14.12) | 14.72 (14.92); 13.98 (14.23) |
| CPU time per write at peak, µs | 790 (819) | 790 (814) |
| Holds per second at saturation | 24,326 (23,512) | 25,490 (24,781) |
