# A queued step runs twice

- **Found by:** a model that tested the clients and had not written them. Version 0.3.0 has it too.
- **Symptom:** Two durable calls ran their steps through a queue of functions. After a failover, the finished step of the second ran again with another key.
- **Cause:** The queue's loop keeps the async context of the first call, so the step was stored under that call. [A read-only call's permission](queued_job_inherits_read_only.md) spreads in the same way.
- **Considered:** Throwing in the context of a call that has ended, which `ctx.step` already does: the first call is usually still running. Throwing for every step of another call's closure would fail queues that work without a fault.
- **Tried:** In 63531bd1 a step belonged to the waiting call that had created the innermost closure on the stack. A model that had not written it found two regressions, so it was undone.
  A lazily created helper looks like a queued job: one call was charged twice, and another returned the first one's receipt (`lazy_helper_step_joins_other_call`).
  And each step visited all waiting calls, so 900 calls passed the CPU limit (`step_owner_search_exceeds_cpu_limit`).
- **Fix:** `ctx.getCall()` binds steps to a call, and a deploy refuses `ctx.step` in a class whose calls share an instance.
- **Test:** `queued_step_of_a_handle_belongs_to_the_call_of_that_handle`. `step_of_a_shared_function_belongs_to_the_call_that_runs_it` covers the helper.
