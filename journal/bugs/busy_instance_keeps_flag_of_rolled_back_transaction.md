# A busy instance kept the flag of a rolled-back transaction

- **Found by:** a model that tested transactions and had not written them.
- **Symptom:** A call trusted a field that a rolled-back `transactionSync` had set, and confirmed a write that was gone. It needed a busy instance or a `DurableObject`.
- **Cause:** Such an instance was kept, since nothing told a callback that changes fields from one that does not.
- **Fix:** The engine [stamps changed objects](../change-stamps.md). After such a rollback only its own handler runs on the instance, which then ends.
- **Test:** `rolled_back_fields.rs`
- **Cost:** The instance's other calls get `unavailable` or start again, and new events wait up to 5 s.
