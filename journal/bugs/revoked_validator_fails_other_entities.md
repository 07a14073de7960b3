# A revoked validator failed the calls of other entities

- **Found by:** a model that tested the fixes of idempotency keys and had not written them.
- **Symptom:** A keyed call was the first user of a cached validator, and its entity moved. Other entities that then used the validator and wrote were reset.
- **Cause:** A revoked bound function, generator or `then` set a flag for the whole isolate, which the next write of any entity then ended.
- **Fix:** A bound function or generator counts only while it runs. Each job and promise reaction records whether revoked code has created it. Code that
  only awaits the result of a revoked job is not revoked; that result counts as data, like a return value.
- **Still open:** If a revoked function itself calls a callback or resolves a promise with waiters, as a cached limiter does, a write of that code still ends
  the isolate. It cannot be told from a queued job that starts a worker: the limiter `(callback) => callback()` and the queued job
  `(increment) => increment()` are the same function, and the job must not run beside its retry.
- **Test:** `caller_of_a_revoked_validator_can_write`; three more inputs in `function_of_a_call_whose_key_cannot_commit_has_no_effect`; the expected failure
  `callback_of_a_revoked_limiter_can_write`.
