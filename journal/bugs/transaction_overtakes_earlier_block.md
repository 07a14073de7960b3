# A delayed block let other code overwrite stored values

- **Found by:** two models that tested the fixes of blocks and had not written them.
- **Symptom:** Two calls resumed in one turn. The `storage.transaction` of the second ran before the `blockConcurrencyWhile` callback in which the first loaded a field,
  and overwrote the stored value. Once that transaction waited in a `DurableObject`, it split its call's turn, which lost an update. A block with only a `catch` started after the rest of its own call.
- **Cause:** [The fix for calls that run inside a block](block_admits_call_of_same_turn.md) delayed the callback.
- **Fix:** That fix is undone.
- **Test:** `callback_loads_a_field_before_a_later_transaction_reads_it`.
