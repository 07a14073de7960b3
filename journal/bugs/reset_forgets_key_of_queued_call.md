# A reset can forget the key of a call with a queued function

- **Found by:** the models that fixed the outcomes of resets, by reading the code.
- **Symptom:** The function in a module-level queue and the call's retry both ran.
- **Cause:** While the log refuses commits, the key is only in the owner's memory. Separately, a heap over 8 MiB is not searched, and a reset with a retryable error then stores no key.
- **Fix:** An unshared isolate [is discarded](cached_function_prevents_retry.md). Otherwise a QuickJS patch marks the call's live functions as revoked
  whenever its key does not commit, also when a partition closes. That needs no search of the heap. Each write checks the stack, and a revoked frame
  ends the isolate before the turn commits. Throwing instead would leave a queue stuck, and refusing every invocation would break cached validators.
- **Costs:** One walk of the stack per write. When a revoked function tries to have an effect, the busy instances of its isolate are reset.
- **Still open:** A value that a revoked function returns to other code counts as
  data, like a plain value in the queue. For a function that has run before the owner changes, see
  [not_applied_call_ran_in_other_entity](not_applied_call_ran_in_other_entity.md).
- **Test:** `function_of_a_call_whose_key_cannot_commit_has_no_effect`, `reset_in_a_large_heap_revokes_only_the_effects_of_a_function` and
  `function_of_a_waiting_call_has_no_effect_after_a_change_of_owner`.
