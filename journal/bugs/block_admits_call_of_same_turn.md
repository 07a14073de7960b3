# A call of the same turn runs inside a block (open)

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** Two calls awaited one promise. The read and write of the second ran inside the `blockConcurrencyWhile` callback of the first, which overwrote them.
- **Cause:** A block holds back events, and the second call needed none.
- **Tried:** In b5dd3b77 the callback started once no other handler had a job left in the turn. 1adf2a7b extended that to promise chains, and made the
  transaction of a `DurableObject` wait for the callback. Both were undone, because they caused [three losses](transaction_overtakes_earlier_block.md) in programs that work on 0.3.0.
  Holding the other jobs back instead would split their transaction (X1), and could put the block between a read and its write.
- **Left to try:** Let the callback start as it does now, and hold back only a handler that has not used storage in this turn.
- **Test:** `callback_starts_after_the_other_calls_of_its_turn` and `transaction_of_a_durable_object_follows_an_earlier_block`, expected failures.
