# A transaction could not await a later one

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A callback that awaited a transaction from outside it was told to await only storage.
- **Cause:** A transaction from outside the open one waited for that one to end.
- **Fix:** When no job is left, the waiting transaction is nested in the open one. If that is then rolled back, X3 cancels the handler that started the nested one, so no code goes on as if it had committed.
- **Test:** `transaction_can_await_a_later_transaction`; the case `concurrent_transaction_is_falsely_refused`.
