# A `not_applied` call ran from a module-level queue after a reset

- **Found by:** the model that fixed `not_applied_call_runs_from_module_queue`, by reading the code.
- **Symptom:** A call queued a function in a module-level variable. A refused commit, a timeout or an abort then reset the
  instance, and the call got `not_applied`.
- **Cause:** Only a failure inside a turn searched for the call's functions.
- **Fix:** A reset reserves the isolate and runs one search for the functions of an aborted turn, and of all calls that had
  awaited and had no effect. A match makes their outcomes `unknown`, and stores their keys unless the log has refused a commit or
  the database is gone. With a heap over 8 MiB or an isolate in use for 10 ms more, the outcome is `unknown` and no key is stored,
  so that a failover cannot take a long collection per entity. For the turn in which a call succeeds and its commit is refused, see
  [refused_call_runs_from_module_queue](refused_call_runs_from_module_queue.md).
- **Test:** `a_function_that_outlives_a_reset_makes_a_failure_unknown` and
  `the_retry_of_a_call_whose_function_outlives_a_reset_does_not_run`; the case `not_applied_call_runs_after_aborted_turn`.
