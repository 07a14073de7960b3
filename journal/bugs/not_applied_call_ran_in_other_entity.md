# A `not_applied` call had run in another entity's turn (fixed in part)

- **Found by:** the model that fixed `reset_forgets_key_of_queued_call`, by reading the code.
- **Symptom:** Another entity took a waiting call's function from a module-level queue, and ran it. The call then failed with `not_applied`.
- **Cause:** Only a function that was still reachable counted, and this one had been freed.
- **Fix:** Each function records its instance. One that is on the stack during another instance's write is kept alive while its call can fail, so the
  search finds it, the outcome is `unknown`, and the key is stored.
- **Still open:** The key is not stored before that failure or the call's first commit, so a change of owner in between admits a retry. Storing it
  would make one entity's commit wait for another's. A write in a helper that the function has started, after an await, has no such frame.
- **Test:** `function_that_another_entity_has_run_counts_as_an_effect`; the expected failure
  `failover_keeps_the_key_of_a_call_whose_function_another_entity_has_run`.
