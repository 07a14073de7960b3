# A later `await` confirmed a rolled-back write (fixed in part)

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call ran `const saved = enqueue(value); await other(); await saved`. A flush inserted the value, resolved `saved` and was rolled back during `other()`.
  The call got 200 without its row (JS1, X3). The rollback of a savepoint had the same effect.
- **Cause:** A rollback cancelled only the handlers with a job in it, and a promise without reactions is fulfilled without a job.
- **Fix:** QuickJS lists the promises that a turn's code fulfills, with the context that has created each. A rollback gives them a *guard*, a job that precedes each later
  reaction. It cancels the reaction's handler if that is an unanswered call that belongs to the same instance and began before the rollback. These promises get no guard:
  - One that the completion of an operation has fulfilled, or that fields which are restored make pending again.
  - One that the rolled-back code has itself created.
  - One that a cancelled handler has created earlier, which may be a lock or a cache.
  - One that a savepoint's own handler has created. Another model found that a call cancelled itself without this exception (`guard_cancels_call_of_own_rollback`, `guard_repeats_durable_call`).
- **Undone:** a2ef4f1a guarded the last kind too, unless a search of the heap showed that only fields held it, and cancelled any handler. A model that had not written it found that this
  cancelled the next holder of a lock (`guarded_lock_cancels_unrelated_calls`) and a constructor's flush interval, whose buffer was lost (`guarded_cache_cancels_interval`).
- **Still open:** A batch's shared promise that the cancelled call has created confirms the rolled-back write to a call that awaits it later.
- **Rejected:** A rejection would last: a module-level cache would fail every entity, and a caller of a lock would throw before it releases its own promise.
  Cancelling only the promise's creator misses the other calls that share it.
- **Costs:** A promise takes 48 more bytes. A loop of 50,000 calls of an empty async method took 165 to 170 ms instead of 143 to 146 ms (medians, development build, with other changes of the built-ins).
  A constructor or method that leaves a promise pending runs as a tracked turn.
- **Unchanged:** A call that learns of the write from a field or a shared object, [reads the rolled-back change](rolled_back_field_fails_waiting_calls.md).
- **Test:** `later_await_of_a_promise_from_rolled_back_code_does_not_confirm_a_write`, `shared_promise_of_the_call_whose_flush_is_rolled_back_does_not_confirm_a_write` (an expected failure),
  `own_lock_cache_and_delay_of_a_rolled_back_call_stay_usable`.
