# JavaScript: isolates, modules and the cost of a call

## One isolate per instance, recycled

A host has 30,000 entities and the typical call is cold. A QuickJS runtime has one lock, one job queue and one heap.

| Option | Result |
|---|---|
| One runtime per worker thread, shared by its entities | Not built. An instance would be tied to a thread, so one endless loop or one large heap would stop its neighbours. |
| A new isolate for each instance | 4.5 million instructions (0.5 to 2.2 ms on a loaded machine), about 20 cold holds. |
| **An isolate per instance, passed on when the instance is dropped** | A cold hold costs 217,000 instructions and a hot one 214,000. |

An isolate of the example has a heap of 359 KB; one that imports Drizzle has 1,244 KB. The runtime caches 128 idle
instances, so the first 128 entities after a deploy each pay for an isolate, and later ones inherit one.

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

Not tried: building row objects in Rust with cached atoms, and keeping object shapes alive between calls.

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
