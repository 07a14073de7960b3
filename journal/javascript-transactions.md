# What an exception in an async method rolls back

## A turn is a transaction

The earlier rule, described at the end of this page, took source rewriting and about 1,100 lines of prediction, and small programs still
broke it. A timer that resolved a call and then threw left that call acknowledged without its row. So did a `storage.transaction` that woke
another call. A `switch` in a `finally` block changed what committed. The rules X1 to X4 of docs/guarantees.md replace it. They are decided at
the end of the turn, from what happened, and need only to know which handler each job belongs to.

### Patching QuickJS

QuickJS's promise hooks do not fire when a native promise is awaited, so they cannot attribute jobs. `crates/quickjs` patches in an async context.

| Way to apply a patch | Result |
|---|---|
| Copy the engine into the repository | Over 60,000 lines that are not ours. Not built. |
| `[patch.crates-io]` with a generated directory | Cargo needs the directory before any build script runs, which breaks `cargo install --git`. Not built. |
| **Compile a patched `quickjs.c` in a build script, and link it before the stock archive** | It compiles that file twice. A wrong link order is a link error, not a silent fallback. |

The context is a JavaScript object, not an integer, so the garbage collector frees a handler's record with its last continuation.

### Choices within the rules

These were compared by reasoning and by `random_programs.rs`.

| Question | Rejected | Chosen |
|---|---|---|
| Who fails when a savepoint is rolled back? | Only calls that ran inside it. A batch that is flushed in `transactionSync` resolves calls that run just after the rollback, and they would succeed without their rows. | Also those that it woke, the owner's own earlier continuations included. |
| Does a write that a savepoint has undone count for X2? | No, as before. | Yes. It is simpler, and it only matters for a handler that fails anyway. |
| What happens to calls that wait for cancelled code? | Nothing. One failure in a promise queue would block the entity until `host.background_work_timeout_ms`. | Discarding a job rejects each promise that loses its last resolver. A lock made of a flag is not seen that way, so the instance is also reset when a call passes its deadline. |
| Does a failure without a rollback cancel the call's other code? | Yes, to report `not_applied`. It would stop a saga that has lost a race with a timeout. | No. The outcome is `unknown` instead. |
| When can a failed call have left work for others, such as an entry in a batch? | Always. Every validation error beside a waiting call would be `unknown`. | If it outlived its first turn or left a promise unresolved. An idle `Entity` is then dropped, which keeps `not_applied`. |

The generated programs found one fault that we had not foreseen (seed 537). A call with a key queued a write on a shared generator and returned.
Its entity did not exist yet, so its result was not stored, and the retry wrote again. The instance now keeps such results until its first commit.

## The earlier rule: the code between two awaits

The promise was that the code between two awaits is one transaction, which an uncaught exception rolls back. The runtime's
unit is the turn: one event and all promise jobs that follow from it. Those jobs can belong to several calls, for example
when two calls await one promise, and QuickJS has no async context that says which.

These options were compared by reasoning. Only the last was built, and each counterexample became a test in
`crates/javascript/tests/javascript/transactions.rs`.

| Option | Counterexample |
|---|---|
| Roll back the whole turn when a call rejects | A and B resume together. A writes and returns, and B throws. A is acknowledged and its write is gone. |
| Commit after each job, unless that job rejected a call's promise | An async helper writes and throws. The method's promise is rejected a job later, so the write has committed. |
| Roll back the job that created the error | A writes, then rejects B with a new error. A's write is gone, and A succeeds. |
| **Roll back the job in which an async function threw** | See below. |

The engine does not report that last event, so the bundler wraps each async function's body in a `try` that reports it.
A job's transaction stays open until a later job needs one, which lets an error climb through any number of helpers.
Responses wait for the end of the turn, because a response commits.

In every unclear case the writes committed and the caller got the outcome `unknown`: a throw in a `.then` callback, a
helper that rethrows an older error, and other code that uses storage while the error is climbing.

`storage.transaction` had the same fault in another form. Its savepoint spans jobs, so its rollback could discard the
writes of unrelated jobs. It now starts only when the job queue is empty.

[The independent review](independent-review.md) later found that the chosen rule could lose an acknowledged write. It
now tracks which call each job belongs to, and instruments modules when they load.

### Code that runs while the exception propagates

Waiting for the exception to arrive committed a helper's partial writes whenever anything needed a transaction first: a
`finally` block that used storage or awaited, or merely another call that resumed in the same turn. Again the options were
compared by reasoning, and only the last was built.

| Option | Counterexample |
|---|---|
| Let the `finally` block join the helper's transaction | Another call's job, or an `await` in the block, still forces a commit. |
| Run the exception's jobs before all others | It changes the order of promise jobs, and an `await` in the block still forces a commit. |
| Count the `catch` blocks that a call has open | A promise that is awaited later, or by another call, loses writes that were to be kept. |
| **Predict, at the throw, whether anything can catch the exception** | On a path that it does not know, it predicts again at each `finally` block that the exception reaches. |

Each unguarded `await` and `return` links the awaited promise to the function's own. A function cannot name its own promise,
so QuickJS's promise hook records the latest one that was created. Links point toward the handler: in the other direction,
each throw would search all inputs of a `Promise.all`.

Two more faults of the same kind turned up. A `for await` loop awaits its iterator's end before the body's exception leaves
it, and so does a `finally` block with an `await`; both now report the exception first. And an early rollback may include the
constructor's writes, which ends the instance and cancels the timer that the `finally` block waits for, so such a call fails at once.

### Commit only on evidence of a catch

Prediction alone committed whenever it failed, so every path that it did not know was a half-applied commit: `Promise.race`, a
promise executor, an async generator, a helper that nobody awaits. More links would have left the next path open. The default had
to turn round. The options were compared by reasoning, and the last was built.

| Option | Objection |
|---|---|
| Roll back whenever an exception leaves an async function, caught or not | It is the simplest rule, but a documented program that records a failure and throws would succeed without its record. It also needs a savepoint per async call. |
| Roll back at once unless a `catch` is predicted, and fail the call if one turns up | A `catch` around a `for await` loop or a `new Promise` cannot be predicted, so documented programs would fail. |
| **Hold the transaction open until the exception is caught, at most to the end of the turn** | Jobs that run meanwhile must join it. If it is rolled back, their calls have to fail, so the instance is aborted. |

By the end of the turn the exception has gone wherever it can go without I/O, so its fate is observed and not predicted. Prediction
remains, in both directions, only to avoid joins, and for an exception that waits in a `finally` block.

Only code that had written holds the transaction; otherwise a validation error in a helper that is not awaited would abort its caller.
The promise hook notes the job's write count at each promise's creation. That also reveals exceptions that a built-in turns into a
rejection (`new Promise`, `Promise.try`, a default parameter) without a list of such built-ins. The synchronous path gains one counter
update per statement, which was not timed.

`uncaught_exceptions.rs` crosses 17 paths with four kinds of thrower, for a failing call, a concurrent call, no waiter and three kinds of catch.
