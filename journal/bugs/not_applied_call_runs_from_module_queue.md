# A `not_applied` call ran later from a module-level queue

- **Found by:** a model that tested outcomes and had not written it.
- **Symptom:** A call timed out while its function waited in a module-level concurrency limiter. It got `not_applied`, and the
  function then charged.
- **Cause:** The end of the instance counted as proof that no code of the call could run.
- **Fix:** A call that awaits keeps weak references to the functions that its turns leave alive. If it fails, a garbage collection
  that skips the instance's session shows whether one is still reachable, and the outcome is then `unknown`. Making every failure
  after an await `unknown` was rejected.
- **Test:** `a_function_that_outlives_the_instance_makes_a_failure_unknown`; the case `not_applied_call_runs_from_module_queue`.
