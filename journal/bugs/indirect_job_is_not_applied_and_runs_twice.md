# A call with an indirect job was `not_applied` and ran twice

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** Another entity ran a call's queued job, which was a bound function, or sent in a `then` callback or in a helper after an await. The call
  failed with `not_applied`, and its retry sent again.
- **Cause:** `JS_TakeForeignFunction` saw only stack frames. A bound function has none, and neither a promise job nor a new closure inherits the owner.
- **Fix:** QuickJS records a function or generator when it starts to run in another instance's turn, and that run counts as an effect. Nothing has to follow its consequences.
- **Costs:** One comparison for each function call, which was not measured. A failed call is also `unknown` if its function has only computed there.
- **Test:** `function_that_another_entity_has_run_counts_without_a_stack_frame_at_its_effect`. The case was deleted. Its first run missed its precondition that a neighbor runs the job; three runs that also printed the placement passed, with 1 to 5 of 100 neighbors in the isolate.
