# A refused call ran from a module-level queue

- **Found by:** the model that fixed `not_applied_call_runs_after_reset`.
- **Symptom:** A call queued a function in a module-level variable, and its commit was refused. It got `not_applied`, and the function then charged.
- **Cause:** The functions of the turn in which a call succeeds were not recorded, so the reset did not search for them.
- **Fix:** They are recorded, and a call that leaves one alive is always tracked. A match gives `unknown`, and after `sql_error` or `too_large` stores the key. Cost: a garbage collection for each refused call that has left a function alive.
- **Test:** `function_in_a_module_level_queue_makes_a_refusal_unknown`.
