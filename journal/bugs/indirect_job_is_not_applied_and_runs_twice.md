# A call with an indirect job was `not_applied` and ran twice (open)

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** Another entity ran a call's queued job, which was a bound function, or sent in a `then` callback or in a helper after an await. The call
  failed with `not_applied`, and its retry sent again.
- **Cause:** `JS_TakeForeignFunction` sees only stack frames. A bound function has none, and neither a promise job nor a new closure inherits the owner.
- **Fix:** None was attempted. Jobs, promise reactions and timers would have to keep the foreign functions that started them. That needs a walk of the
  stack for each await, and new references for the garbage collector, which no tester could have checked before the release.
- **Test:** The case `indirect_job_is_not_applied_and_runs_twice`, which is expected to fail.
