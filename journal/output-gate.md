# Turns, the output gate and exact outcomes

## Problem

Three requirements pull against each other. A hot entity must run thousands of calls within one round trip to the
relays. Nothing that it emits may depend on a commit that could still be lost. And `not_applied` is a promise, also when a
deadline passes while the call runs.

## Choices

**Events, not futures.** An `async fn` in the `Entity` trait would be shorter to use, but the runtime could then not see
where a transaction ends or what an await waits for. With events, every way out of an entity is a method of `Turn`, and so
passes the gate. `NativeClass` gives back the short form for synchronous methods.

**One ordered queue per entity.** Each output carries the sequence that it saw and a proof of ownership: its own commit, the
lease, or a quorum round. The lease is checked when the output is queued, which is after the read ran. Checking at release
would be as safe, but a quorum round would then start only after the commit's round trip instead of beside it.

**Leases are the default.** `host.quorum_reads` removes the clock assumption and adds one round trip to each read, 10 ms in the
benchmark's layout against a target of 1 ms. It is for machines whose clock can stop during a pause.

**One atomic decides the outcome.** The worker claims a request just before `try_append`, and the caller abandons it at its
deadline. A worker that loses rolls back. Claiming at dequeue would be simpler, but every read and every endless loop would
then time out as `unknown`. The test sends 500 writes with timeouts of 0 to 19 ms at a paused log, and requires the counter
to equal the number of `unknown` answers.

**Effects are counted per instance, not per call.** The first sketch charged a commit to the call whose event began the
turn. That is wrong: one call can resolve a promise that another awaits, so any turn can continue any unanswered call. A
failed asynchronous call is `not_applied` only if its instance committed and sent nothing meanwhile. On a busy entity this
reports `unknown` more often than necessary, never less.

## Idempotency keys

Storing a result only when the call wrote would make declined holds free. It also allows this: the first attempt is delayed
in the network, the retry is declined, the seat is released, and the first attempt then takes it. The client was told no and
holds a seat. So a successful call with a key always commits, except on a name that was never written.

A fixed lifetime of 24 hours would keep 260 million rows for a flight at 3,000 writes/s. The lifetime therefore falls to
10 minutes beyond 100,000 commits.

## Alarms

The retry is scheduled when an alarm is dispatched, and only a successful commit removes it. A failed restore, a missing
application, a panic and a refused commit therefore need no code of their own.
