# A queued job's rolled-back transaction left its flag to another call

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** The call of an earlier job kept the instance, trusted the flag, and confirmed a write that was gone.
- **Cause:** The handler of the async context became the only one to continue, and in a queue that is another call's.
- **Fix:** None. a9087e93 closed this gap, but [the whole mechanism was then removed](../change-stamps.md#removal). It is a case of the known issue of a flag on a busy instance.
- **Test:** `flag_of_a_rolled_back_transaction_ends_on_a_busy_instance`, which is expected to fail
