# A queued step ran twice (fixed in part)

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Two durable calls ran their steps through a queue of functions. After a failover, the finished step of the second ran again with another key.
- **Cause:** The queue's loop keeps the async context of the first call, so the step was stored under that call. [A read-only call's permission](queued_job_inherits_read_only.md) spreads in the same way.
- **Considered:** Throwing in the context of a call that has ended, which `ctx.step` already did: the first call is usually still running. Throwing for every step of another call's closure would fail queues that work without a fault.
- **Fix:** A class with durable methods records which call has created each function. A step belongs to the creator of the innermost closure on the stack, if that call is unanswered and has no operation
  of its own, and the closure has never begun a step of the call that ran it. The last two conditions tell a queued job from a lazily created helper. Nested steps inherit the owner.
- **Cost:** Each step captures its stack and visits the waiting calls, and each turn of such a class lists its new functions. A lazily created helper is mistaken for a job if another call begins a step through it while its creator, which has not, waits only for a promise.
- **Still open:** A step that a helper begins after an await, or whose call also waits for a timer, belongs to the loop's call.
- **Test:** `queued_steps.rs`, whose last test is an expected failure.
