# A rollback leaves a module-level lock or promise cache unusable

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** After one call's rollback, a limiter like p-limit stayed held, or a cached promise stayed rejected, for every later call of the isolate.
- **Cause:** Only the end of a busy shared instance retired the isolate, and the end of an instance per call did not.
- **Fix:** Discarding a cancelled handler's job or operation retires it too. An entity that stays busy there is reset once a call without an operation is 10 s past its deadline. Calls that already wait for the lock still time out.
- **Test:** `module_level_lock_is_free_for_later_calls_after_a_rollback`, `module_level_promise_cache_recovers_from_the_rollback_of_its_loader`.
- **Cost:** Such rollbacks create isolates, for at most 2% of each one's lifetime.
