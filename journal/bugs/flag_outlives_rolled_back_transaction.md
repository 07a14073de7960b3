# A flag outlives its rolled-back transaction (partly open)

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** A method set a field inside `transactionSync`, which then rolled back. The next call relied on that field, and returned success without the row.
- **Cause:** An explicit rollback kept the shared instance, even when ending it would have failed no call.
- **Fix:** An `Entity` instance ends as soon as it is idle after such a rollback. A busy one keeps the flag until then, since an explicit transaction is the way to refuse a call without ending the others. A `DurableObject` keeps its fields, as on workerd.
- **Test:** `flag_of_a_rolled_back_transaction_ends_once_its_instance_is_idle`; `flag_of_a_rolled_back_transaction_ends_on_a_busy_instance` is an expected failure.
- **Cost:** The next call runs the constructor again.
