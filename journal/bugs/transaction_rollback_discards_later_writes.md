# `transaction.rollback()` discards later writes

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A callback called `rollback()`, recorded the refusal and read the balance. The record was lost, and the read returned the undone value. workerd keeps the record.
- **Cause:** `rollback()` only set a flag, and the savepoint was rolled back at the callback's end.
- **Fix:** It rolls back at once, and throws while a nested transaction is open.
- **Test:** `rollback_of_a_transaction_undoes_the_earlier_writes_at_once_and_keeps_the_later_ones`; `random_programs`.
