# A refused async `transactionSync` commits its second half

- **Found by:** a model that tested steps and had not written it.
- **Symptom:** The caller caught the `TypeError`. The debit before the callback's first `await` was undone, and the credit after it committed, once for each attempt of a step.
- **Cause:** The callback's promise jobs still ran, outside any savepoint.
- **Fix:** In an `Entity`, a callback that returns a pending promise rolls the turn back, which ends its instance.
- **Test:** `async_callback_of_a_synchronous_transaction_commits_nothing`; `random_programs`.
