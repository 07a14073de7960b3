# Reusing sessions across entities

**Problem.** JavaScript and its bindings took 48 µs of a cold hold on a 4-core owner at 8,000 holds/s, and the profile of the interpreter
consisted of dependent loads. Half of the calls ran on a cached instance in one of 25 isolates, which their core had not cached. The other half
built a session, a `ctx` and an instance, and freed them again.

| Option for the objects | Result |
|---|---|
| Give the next entity the same `ctx` if the class is stateless | Not built. A stateless class may pass `ctx` to a helper. A `WeakMap` or a property under it would reach another entity, and a kept `ctx.storage.sql` would write to that entity's database instead of throwing. |
| Build the objects in Rust | Not built. It saves the interpreter's part only, and duplicates four constructors. |
| Reuse them if no code can tell them from new ones | **Chosen.** |

A snapshot records each object's shape, values and references from the others. When the session closes, it is reused only if all of these are
the same, no object has a weak reference, and the reference counts show no reference from outside. So the rule needs no analysis of the
application, and also covers the `ctx` of shared instances and `DurableObject`s. A session that has waited for an operation never qualifies.

| Option for the isolate | Result |
|---|---|
| Never keep an idle instance of a per-call class | Not built. Programs with one entity would lose a `ctx` or a counter in a module-level variable between two calls. The manual allows that, but nobody gains from it. |
| Keep one only while its entity has 32 waiting requests | The first prototype. The constant is fitted, and the instances that were cached before the load began stay in their isolates. |
| Keep none while the cache turns over, unless it has grown the heap | **Chosen.** The isolate of a dropped instance with a large module-level cache would be retired. |

Reusing a session without the check fails four of the tests in `session_reuse.rs`.

## Measurements

A 4-core owner served 8,000 holds/s over 30,000 flights with Zipf traffic. The builds had no link-time optimization, and ran at the same
time on different cores of a busy machine. Absolute times moved by 30% between runs, so each figure is the samples in JavaScript and its bindings
divided by those in SQLite and storage, from one or two runs. Storage took 40 to 60 µs. The last two columns also have unrelated changes outside these layers.

| Hold | Before | Reuse, and no idle per-call instances | And the two changes below | And [prefetching](heap-prefetch.md) |
|---|---|---|---|---|
| The example | 0.80 to 0.82 | 0.47 | 0.39 | 0.37 to 0.39 |
| With `await this.ctx.storage.getAlarm()` | 1.34 | 0.83 | 0.44 | 0.42 |
| With Drizzle | 1.83 | | 1.02 | 0.95 |
| On a shared instance | 0.86 | | 0.78 | 0.60 |
| With `await scheduler.wait(1)`, at 4,000/s | 3.08 | | 3.00 | 2.09 |
| 3,000/s on one flight and 300/s on the others | 0.72 | 0.76 | | 0.51 |

The two parts of the first change were not timed apart. Alone, it made the hold that waits for a timer 3% dearer for the whole owner, because such a call
records a snapshot that it cannot use. One flight at saturation has the same cost as before: its instance was already in the cache.

- **A hot instance that has left no longer marks its isolate.** Two calls of one flight in a slice made the isolate hot for 10 ms, although the
  instance was dropped at once. The core's next call then moved to a cold isolate. This is the step from 0.47 to 0.39, with a native `setAlarm`.
- **A direct call runs its own promise jobs,** until one needs tracking or belongs to other code. An async method that awaits only storage then
  costs little more than a synchronous one. This is the rest of the step from 0.83 to 0.44.

## What gained nothing

| Attempt | Result |
|---|---|
| Prefetching a slot at the start of its slice, and the arguments and state of the next two jobs | JavaScript and the runtime together, relative to storage: 0.69 against 0.70 on cold flights, and 0.63 against 0.63 on a hot one. The first accesses left the profile, but they were under 1 µs. |
| Breaking the reference cycle between a waiting handler and its `ctx` when the session closes, and cheaper code for timers | 2.51 against 2.57 for the hold that waits, which is within the noise. |

## What is left

The runtime's own part of a turn was **not halved**: it is still 0.3 times storage. No function has more than 1.3 of its 13 to 18 µs; the largest are the
admission queue and the index of alarms. Of JavaScript's 17 to 22 µs, a third is the interpreter, and no other function has more than 0.6 µs.

A method that waits for an operation still spends five times as long in JavaScript as a synchronous one. Its session cannot be reused, both of its
turns are tracked, and busy instances are spread over isolates so that an interrupted turn fails few of them.
