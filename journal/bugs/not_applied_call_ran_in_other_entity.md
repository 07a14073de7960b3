# A `not_applied` call had run in another entity's turn (fixed in part)

- **Found by:** the model that fixed `reset_forgets_key_of_queued_call`, by reading the code.
- **Symptom:** Another entity took a waiting call's function from a module-level queue, and ran it. The call then failed with `not_applied`.
- **Cause:** Only a function that was still reachable counted, and this one had been freed.
- **Fix:** Each function records its instance. One that is on the stack during another instance's write is kept alive while its call can fail, so the
  search finds it, the outcome is `unknown`, and the key is stored.
- **Second fix:** The key was not stored before that failure or the call's first commit, so any change of owner during the wait admitted a retry. The run of the
  function now wakes the call's entity, which commits the key. That also costs the retry of a call whose function is only a cached validator.
- **Still open:** The owner can change before that commit. The other entity's commit is a synchronous part of its turn, so waiting for the key would block a thread on an
  entity that may be in a SQL transaction. Storing the key in advance would add a commit to every keyed call that awaits with a live closure, and forbid its retry.
- **Tried:** A prototype made the other entity release the isolate after its turn's code, and wait up to 1 s for the commit of the key before it answered, or else fail.
  With the call's entity in a SQL transaction, the other entity's call failed with `unknown`, but its row was already committed, so the expected failure stayed.
  If the other entity has work outside the turn, `commitTurn` commits while the turn holds the isolate, and the call's entity needs that isolate for the turn that stores its key, so the wait cannot precede that
  commit. For the same reason, holding back only the outputs does not help. The prototype also failed a call that had only run a cached validator, so it was not kept.
- **Not tried:** Failing the other entity's turn before its commit, which would fail the first job of every shared queue. A complete fix needs a commit that another
  entity's commit can defer, and a key that can be stored without the isolate and during a SQL transaction.
- **Test:** `function_that_another_entity_has_run_counts_as_an_effect` and `waiting_call_stores_its_key_once_another_entity_has_run_its_function`. The expected failure
  `failover_keeps_the_key_of_a_call_whose_function_another_entity_has_run` would race with the commit, so it now delays it with a SQL transaction.
