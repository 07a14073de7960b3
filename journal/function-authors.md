# Whose job a queue runs

**Problem.** A queue like p-queue starts each job in the async context of the previous one. The job then had another call's permission and rollback, a failed attempt's context could not be
refused its writes, and another entity could send a keyed call's payment. [No analysis can tell](rollbacks.md#what-a-node-cannot-know) a job from a helper that one call has cached for all.

**Choice.** Each function and async activation keeps its *author*: the call whose code created it. That takes four bytes of padding and a comparison per call.
63531bd1 [gave a step to such a call instead of the running one](bugs/queued_step_runs_twice.md), so a wrong guess was a wrong answer. Here the author only adds a duty, and the running handler keeps all of its own.

| The function | Rule | If it was a cached helper |
|---|---|---|
| writes, and its call fails in that turn | The turn is rolled back. | Another call gets `unavailable`. |
| sends a request in another entity, and its call has a key and no operation | The key becomes durable first. | A retry after a failover gets `call_interrupted`. |

Rolling back at any handler's failure [broke three tests](instance-endings.md#a-job-in-an-instances-queue). They pass here, since their failing calls have created no function that writes.

Four alternating runs of `call_cost 60000` in the development profile, on reserved cores of a busy machine, took 20.0 to 26.8 µs per hot hold before this and [the change stamps](change-stamps.md), and
21.0 to 25.8 µs after. On a shared instance they took 21.7 to 24.2 and 21.8 to 22.9 µs. That noise hides a cost of a few percent. No release build was measured.

## Attempts as authors: tried and removed

2cc78966 also made each attempt of a step an author. With an instance per call it refused the writes of a failed attempt's functions, and under a timed-out attempt it permitted those of other attempts.
A model that tested shared instances and had not written them broke both rules without a fault.

| Rule | Result | Narrower rule, which was not built |
|---|---|---|
| Permit another attempt's function | [A lazily created helper let a timed-out attempt write](bugs/timed_out_attempt_writes_through_lazy_helper.md), so a step's write committed twice. | Permitting only running attempts fails for a helper of a concurrent step. |
| Refuse a failed attempt's function | [The steps behind it in a queue failed for good](bugs/failed_step_makes_later_queued_steps_fail.md). | Ignoring the context's author still refuses a helper or a batching loop that the failed attempt has created. |

In both, the author changed a duty of the running handler, instead of only adding one. Both rules are gone, and their two older bugs are known issues again.

## Refusing a read-only call's job: tried and removed

2cc78966 refused the writes of a function whose read-only call was unanswered and had no operation. A read that creates a helper lazily and then waits for a lock is such a call, so
[it made another call's own write fail halfway](bugs/waiting_read_makes_other_calls_write_fail.md). Permitting the write if the writer's own function is on the stack does not separate the two:
in p-queue, the previous job's function starts the next one. A half-applied write in plain use is worse than the older bug, which needs a read-only request for a method that queues a write.

## What stays open

A model that wrote none of these arguments reviewed them by reading, and built none of the fixes that it names.

| Case | Why |
|---|---|
| The job of a read-only call, or of one that is answered or has a timer or request | It executes like a client that the first call has cached. Refusing that would fail all later calls; see `a_helper_that_a_read_only_call_has_created_writes_for_other_calls`. **Review: stands for the permission, refuted for the key:** the third rule refuses nothing, so it can also cover a keyed call that has an operation, at the cost of one commit. |
| The job of a call that a refused commit has ended | No key can be stored. Refusing the functions of such calls would disable a cached client for the whole isolate, and new isolates start in the same overloads that refuse commits. **Review: refuted,** since the refusal is temporary: the owner can hold the key as interrupted in memory, refuse the retry, and delay the job's requests until the key is stored. |
| A failed attempt's code | It executes like a batching loop that the attempt has started for all calls; see `a_loop_that_a_failed_attempt_has_started_writes_for_later_steps`. Delaying the retry until the attempt's operations end would wait for each leftover timeout. **Review: stands,** since the two programs execute alike. |
| A job at the end of a timed-out attempt | It executes like a helper that another step has cached. **Review: stands,** since permitting it committed a write twice. |
| A job's write through a function of an answered call | It executes like the end of one job that starts an answered call's job. Counting that write for the outer call would roll it back after each failed job. **Review: stands for the permission, refuted for the rollback:** a write can count for each unanswered author on the stack, which at worst gives another call `unavailable`. |
| A job's write in `.then(boundMethod)` | A method has no author, and a promise reaction keeps only the async context. **Review: refuted,** since a reaction can store the author that calls `then`, and so behave like `.then(() => this.write())`. |
| A plain `ctx.step` in old code | Moving the step to its author is 63531bd1. **Review: refuted,** since that excludes only one fix: the cluster's version can wait until such code is deployed again, which the analysis then refuses. |

## Failed calls that stay

- **Waiters of a module-level lock.** Only the ended holder's code can release them, and X3 forbids it to run. Review: stands, since a waiter executes like a long poll, and may have queued a job that a restart would repeat.
- **A call that awaits the alarm beside a timer** waits like one that only awaits the timer, whose alarm must get the new code. Review: stands.
- **A step of over 10 s.** A delay that doubles with the rollbacks would block the entity almost always if the step waits for a delayed call. Review: stands as a trade-off, since either the step restarts or the other calls wait for all of it.
- **The grace period of an enclosing step keeps doubling** although its nested steps finish. That is needed: a long step that reports progress in nested steps would otherwise
  starve, [like one beside such steps](instance-endings.md#long-handlers). The period exceeds the step's duration after log2(T / 20) + 2 restarts, and ends with the step. Review: stands.
