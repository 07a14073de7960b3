# A cached function prevents a retry

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A keyed call lazily created a module-level helper, as zod does. After a deploy's reset or a refusal of the log, its retry got `call_interrupted`.
- **Cause:** A reset cannot tell a cached function from a queued one, so it stores the key.
- **Fix:** None. Without the key, a queued function and the retry both run, as in [reset_during_sql_transaction_forgets_key](reset_during_sql_transaction_forgets_key.md).
- **Test:** The case `cached_function_prevents_retry`, which is expected to fail.
