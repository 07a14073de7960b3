# A cached function makes a move interrupt waiting calls

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A waiting keyed call created a formatter that a module caches, and other entities ran it. After a planned move, all keyed calls that had waited and their retries got `call_interrupted`, although nothing was written. 0.3.0 gives them a new attempt.
- **Cause:** Since 3c22aa01 each run of a call's function in another entity counts as an effect, and an effect stores the keys of all unanswered calls.
- **Fix:** None; the bug is open. Two options were considered and not built. Undoing 3c22aa01 brings back [a call that runs twice](indirect_job_is_not_applied_and_runs_twice.md), which is worse. Counting the run only at the next write in the isolate
  helps only while no neighbor writes, and lets a timer that the function has started write after the move, beside the retry.
- **Test:** the case `cached_function_interrupts_moved_calls`, an expected failure.
