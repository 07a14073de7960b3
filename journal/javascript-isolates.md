# JavaScript: isolates, modules and the cost of a call

## A pool of shared isolates

With an isolate per instance, every entity in an await held a copy of the application. Now an isolate holds many instances, and an instance
reserves it for each turn. A job whose async context belongs to another instance is set aside, and that instance is given a turn.

The figures are the ranges of three alternating runs on a local cluster of four nodes, with all entities on one of them. The 32-core machine had a load
average of 20 to 70 from other work, so the rates are noisy. The pool's build had no link-time optimization.

| Load | An isolate per instance (70c0a7b) | The pool |
|---|---|---|
| Resident memory per entity in an await, its HTTP/2 request included | 411 to 412 KB | 13.1 to 13.8 KB, of which 6.0 KB is JavaScript heap |
| 1,500 concurrent bookings with zod and decimal.js | 1,671 to 1,698 isolates, 4.8 to 4.9 GB, 3.1 to 4.9 s | 16 to 18 isolates, 213 to 225 MB, 1.0 to 1.3 s |
| 10,000 first calls with a 5 MB bundle, whose isolate has 29 MB | 1,231 to 1,544/s, 10.0 to 10.5 GB | 4,723 to 8,350/s, 479 to 518 MB |
| The next 10,000, once the isolates exist | 7,943 to 10,777/s | 5,443 to 13,674/s |
| 10,000 first calls with a 1 KB bundle | 3,417 to 7,456/s | 5,457 to 9,330/s |
| 100 alarms that allocate without end | Not run again; it had reached 13.9 GB | 1.3 to 1.4 GB; the slowest other call took 276 to 443 ms |

In three further alternating runs of the pool alone, first calls reached 4,037 to 7,426/s with the 5 MB bundle and 7,333 to 8,257/s with the small one.

The price is about 2 µs per call, and that one entity can now affect another. In five simultaneous runs of `call_cost`, a hot read took 11.3 to 14.6 µs of
worker CPU time before and 12.5 to 15.4 µs after. That includes the async context and the check for read-only calls, which were not timed apart.

| Problem | Options | Choice |
|---|---|---|
| Another entity's turn holds the isolate | Run a second turn while the first is suspended in the interrupt handler. Synchronous code would interleave, and decimal.js, for one, keeps temporary settings in module variables. Not built. | The job is deferred. An idle instance moves after 1 ms, and a busy one fails after 2 s. |
| A turn is interrupted, and its `finally` blocks do not run | Let the other instances finish. They could compute with those temporary settings. | They fail. To make that rare, handlers that have never awaited stay away from busy instances, and code past its deadline gets 250 ms to end by itself. |
| All isolates are reserved | Each caller creates one, as before. A slow creation makes the scheduler start more threads, which create more. | One thread creates one isolate at a time, and a waiting instance takes whichever is free first. |
| The host's budget is full | Discard the isolate whose allocation passed it. We built this first. In the test of the budget, the calls that were refused then also failed their awaiting neighbors. | If the turn ends within the allocator's excess, with no interrupt and no failed allocation, only its instance is freed. |
| Discarded code leaves a promise pending in a module variable | Replace the isolate each time. Frequent failures would then spend all CPU time on a large bundle. | Its promises are rejected, and the isolate is retired once it is 50 times as old as its creation took. |

Waiters are woken to try again, and are not handed the isolate. A handoff would leave it unused for as long as the waiter is in the scheduler's queue.

### The memory of an entity in an await

The target of 10 KB is **missed**. We added 24,000 keyed calls that wait for a timer to 6,000 others on a local cluster, through six TypeScript clients.
With one client a third of the calls never left it, which first gave us figures that were too low.

| Per entity, one run each | `a2ad7a8` | Now |
|---|---|---|
| Resident memory, which includes what the allocator keeps of freed blocks | 17.1 KB | 15.2 KB |
| Live allocations | Not measured | 12.4 KB: 5.7 for the HTTP/2 request, 3.8 of JavaScript heap, 2.9 in the runtime and storage |

The JavaScript heap had been 6.0 KB. Waiting for the method's promise without a derived promise and two closures took it to 4.8 KB, together with
direct calls. Making a timer its own operation, with one map of timers per isolate, saved 0.8 KB. In the runtime, boxing operations saved 0.2 KB, not
indexing an instance's only call 0.3 KB, and a combinator in place of an async block 0.15 KB.

The largest part left is the future that serves the request, with 3,960 bytes, because each async function on the way keeps its arguments. Moving the
first half of `Runtime::execute` into a plain function that returns a future made that task larger: 2,176 bytes instead of 1,536.

## The earlier design: one isolate per instance, recycled

A host has 30,000 entities and the typical call is cold. A QuickJS runtime has one lock, one job queue and one heap.

| Option | Result |
|---|---|
| One runtime per worker thread, shared by its entities | Not built. An instance would be tied to a thread, so one endless loop or one large heap would stop its neighbours. |
| A new isolate for each instance | 4.5 million instructions (0.5 to 2.2 ms on a loaded machine), about 20 cold holds. |
| **An isolate per instance, passed on when the instance is dropped** | A cold hold costs 217,000 instructions and a hot one 214,000. |

An isolate of the example has a heap of 359 KB; one that imports Drizzle has 1,244 KB. The runtime caches 128 idle
instances, so the first 128 entities after a deploy each paid for an isolate, and later ones inherited one.

The price of recycling is that module-level variables pass from one entity to the next. A cached `ctx.storage.sql` would
then silently write to the wrong database, so every storage object checks that its instance is the current one.

## Libraries

- `rolldown` would have given tree shaking and CommonJS in one call. Its current release needs Rust 1.97, and ours is
  1.95. The bundler therefore uses `oxc` and `oxc_resolver` only to collect modules, and QuickJS links them.
- The names that a CommonJS module exports are found by running it once in a scratch isolate, not by static analysis,
  so computed exports work.
- `llrt_*` 0.8.1-beta needs `rquickjs` 0.11, and we use 0.15. `rquickjs-extra` has no `fetch`, encoding or crypto, and
  timers must go through our scheduler anyway. The Web APIs are thin classes over `url`, `encoding_rs`, `aws-lc-rs` and
  `reqwest`, each loaded on first use.

## The cost of a call

Instructions inside `Entity::handle_event`, from `valgrind --tool=callgrind` on `call_cost 3000` (release, built with
`--features rustix/use-libc-auxv`, without which valgrind crashes in rustix's vDSO lookup). Each row adds to the one above.

| Change | Hot hold | Hot read | Cold hold |
|---|---|---|---|
| First version | 247,700 | 88,800 | 249,200 |
| QuickJS without its assertions, which `rquickjs` leaves on in release builds | 236,400 | 84,000 | 240,000 |
| One shared cursor for statements that write one row | 226,300 | 83,800 | 230,300 |
| Plain results written by Rust, not `JSON.stringify` with a replacer | 213,900 | 72,000 | 217,300 |
| Of which SQL, commit and response | 125,600 | 16,300 | 103,600 |

So JavaScript's share of a hot hold fell from 121,600 to 88,400 instructions. In the read's profile no single function
stands out any more. We had guessed that the replacer cost about 0.5 µs; `JSON.stringify` was a fifth of the layer.

An earlier prototype's 21 µs for a hold is **not shown**. With the commit, the idempotency key and the thread hand-offs, a hot hold
took 79 to 89 µs of worker CPU and a cold one 173 to 191 µs, in three runs on a 32-core machine with a load average over 40.

Row objects built in Rust and cached object shapes came [later](call-cost.md).

## Which instances are kept, and isolates ahead of need

An instance that is dropped after its call leaves its isolate to the thread's next call, while the core still has it cached. `57b3103` made
two changes, which were later timed by themselves: two clusters at the same time on 10 cores, each with 208 holds and 200 reads a second
over 3,000 flights.

| Change | Workers' µs per hold, with / without | Read p99 in ms, with / without |
|---|---|---|
| The cache stops keeping every instance at one turnover a second, instead of four | 607 / 706 | 1.93 / 1.94 |
| A thread creates up to eight spare isolates | 678 / 698 | 2.09 / 2.03 |

The first stays. The second could save at most 128 calls a millisecond each after a deploy. It did not shorten a failover of 12,000 flights
either (1,270 and 1,327 ms with it, 1,268 without), so `d121220` removed it.
