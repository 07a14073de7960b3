# A deadlock of two transactions had a misleading error

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A callback that awaited a later transaction was told to await only storage.
- **Cause:** Every unfinished callback got that message.
- **Fix:** The message names the deadlock if a transaction is waiting. Nesting the second transaction was rejected: the first one's rollback would undo it after it had resolved.
- **Test:** `transaction_that_awaits_a_later_transaction_names_the_deadlock`; the case `concurrent_transaction_is_falsely_refused`.
