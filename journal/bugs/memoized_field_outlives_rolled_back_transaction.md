# A memoized function kept the result of a rolled-back insert

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** A later call confirmed a row that did not exist.
- **Cause:** [The search for changes](../change-stamps.md) skipped the properties of a function, such as its `cache`.
- **Fix:** None. a9087e93 closed this gap, but [the whole mechanism was then removed](../change-stamps.md#removal). It is a case of the known issue of a flag on a busy instance.
- **Test:** `flag_of_a_rolled_back_transaction_ends_on_a_busy_instance`, which is expected to fail
