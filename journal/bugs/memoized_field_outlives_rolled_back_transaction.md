# A memoized function kept the result of a rolled-back insert

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A later call confirmed a row that did not exist.
- **Cause:** [The search for changes](../change-stamps.md) skipped the properties of a function, such as its `cache`.
- **Fix:** It visits them, except `prototype`.
- **Test:** `each_kind_of_change_in_a_rolled_back_transaction_ends_a_busy_instance`
