# A transaction overtook an earlier block

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** Two calls of a `DurableObject` resumed in one turn. The `storage.transaction` of the second ran before the `blockConcurrencyWhile` callback in which the first loaded a field, and overwrote the stored value.
- **Cause:** Since b5dd3b77 the callback yields to all other handlers of its turn. On workerd a later transaction waits for the block.
- **Fix:** In a `DurableObject`, a transaction waits for the gate if only other handlers have sections and none has started. It resumes earlier if the callback has no job or operation left, because the callback may await it.
- **Limits:** In an `Entity` or a step the transaction still goes first, unlike in 0.3.0. Waiting would split its turn, and starting it after the callback's first await is [the earlier bug](block_admits_call_of_same_turn.md).
- **Test:** `transaction_of_a_durable_object_follows_an_earlier_block`.
