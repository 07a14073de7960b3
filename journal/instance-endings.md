# How an instance ends

**Problem.** An instance was dropped in seven places, each with its own idea of idleness. A client's SQL write was overwritten by a busy instance, a deploy left timers running,
eviction dropped waiting WebSocket handlers, and only a rollback stored the keys of calls whose jobs might be in a module-level queue. An instance per call had no end at all in the
runtime, so its timers, blocks and pragmas stayed.

**Choice.** `reset_instance` ends every instance that may have work. Only an idle one is evicted, and a pending handler or `waitUntil` promise is work. A deploy, a move and an SQL write
wait for running handlers until a deadline. `endCallInstances` does the same for one handler.

## A client's SQL write

| Option | Result |
|---|---|
| Hold only the later calls | A call that was already waiting overwrites the write. |
| End the instance without waiting | Each write fails the calls in flight. |
| End it before the SQL runs | A read, or a write that matches no row, would fail them too. |
| End it at any commit | A keyed read commits its key. So the batch reports whether its statements have written. |
| Wait before, and end it after the commit (chosen) | A long poll delays the write by 5 s. |

The wait is decided from the statements' keywords, and the end from the commit. So a wrong prediction costs time or fails calls, but loses no write.

### Long handlers

The alarm and a durable call start again after the write, so regular writes starved them. A write and a handler that outlasts its timeout cannot both succeed.

| Option | Result |
|---|---|
| Hold the entity for half of the write's timeout (built, then removed) | Other calls timed out, and a handler of over 15 s still starved. |
| Let the old instance finish beside a new one | Its fields overwrite the write. |
| End the instance only if it has read a table that the write changes | Each statement would have to record its tables, and a write to such a table has the same problem. |
| Never end such a handler, or never twice | A step that polls for a write locks SQL out until the step's own timeout. |
| Wait outside the entity's queue, with a grace period that doubles at each restart (chosen) | A handler of T seconds restarts at most log2(T / 20) + 2 times, and a write succeeds at the end of each period. |

The period belongs to the alarm or the step, not to the entity. Otherwise overlapping durable calls, which all finish, would double it without end.
Each restarted step has its own period until its result is stored. One period for the call failed: a progress step beside the long one cleared it. Keeping that one
until the call ends would lock writes out of a call with many short steps. Code outside any step still has the call's period, which each stored step clears.

`random_sql_writes_are_kept_and_starve_neither_calls_nor_a_long_handler` runs up to four writers beside a handler of up to 150 s. In 1,000 seeds that started at most five times, and no call took over 5.2 s. With a period that does not double, it fails at its first seed.

## Calls in a module-level queue

A call may have queued a job if it has waited while another instance of its isolate was busy. Storing its key at that wait would add a commit to nearly every waiting call of a loaded host,
and would still not precede the job. So the key is stored at the instance's end, which costs nothing until then. A failover has no such moment, and a log that refuses commits refuses that one too.

A call that fails in its first turn counts only if it has left a promise pending and has no operation of its own. Otherwise backpressure would make the outcome of each `await fetch()` unknown.

## Discarded code

A first version reset an entity in a retired isolate as soon as a call without an operation passed its deadline. `random_programs` refused that at seed 263: a call had deadlocked by itself, and the reset
failed an attempt that was still within its own deadline. The reset now follows 10 s later.

A revoked `ctx` holds a copy of its session. Replacing the session's array of timers left the old array in that copy, so the promises of discarded timers were never rejected.

## A job in an instance's queue

A queue like p-queue runs one call's job under another call, so the job's exception rolls nothing back. Rolling back every turn of a shared instance in which any handler fails after any write
was built, and failed three tests: `failure_without_writes_keeps_the_write_of_the_previous_holder_of_a_lock`, `rejecting_another_call_keeps_the_rejecting_calls_writes` and
`passing_a_caught_error_to_another_call_keeps_the_writes`. The last two also rule out the narrower version, which rolls back only if the writer has rejected the failing call's promise.
Refusing a write while a read-only call waits for the writer was not built: a long poll that the writer wakes executes in the same way. [The authors of functions](function-authors.md) have since told these cases apart.

## Checks

`random_programs` has 200 more seeds with pragmas, abandoned transactions and a client's SQL write. Keeping a busy instance after that write fails it at seed 612, and not switching pragmas at seed 605.
