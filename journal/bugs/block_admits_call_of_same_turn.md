# A call of the same turn runs inside a block (fixed in part)

- **Found by:** a model that tested application code and had not written the runtime.
- **Symptom:** Two calls awaited one promise. The read and write of the second ran inside the `blockConcurrencyWhile` callback of the first, which overwrote them.
- **Cause:** A block holds back events, and the second call needed none.
- **Tried:** In b5dd3b77 the callback started once no other handler had a job left in the turn. 1adf2a7b extended that to promise chains, and made the
  transaction of a `DurableObject` wait for the callback. Both were undone, because they caused [three losses](transaction_overtakes_earlier_block.md) in programs that work on 0.3.0.
  Holding the other jobs back instead would split their transaction (X1), and could put the block between a read and its write.
- **Considered:** Holding back only a handler that has not used storage in this turn. It was not built, because a call that awaits the end of a round and then reads its result would miss
  a result that the callback deletes later. That program needs the other call before the callback's later turns, and one that loads a field in a block needs the callback's first turn
  before the other call. Both work on 0.3.0, and together they force the order that loses the update, so no scheduling fixes it without breaking one of them.
- **Fix:** `key-conflicts.ts` records the keys that each side has read. If both have read a key and one has changed it, the other's `put` or `delete` throws, unless it has read the key again.
- **Cost:** One of the two calls fails, and an exception that leaves the callback resets the instance. A program that reads the key on both sides but merges the values in a field fails too, as does one in which both store the same flag (`key_conflict_fails_correct_calls`), since two increments also store the same value.
- **Still open:** Updates through SQL or fields, and a write of a key that its code has not read, which is correct if both sides write a shared field.
- **Test:** `no_acknowledged_update_of_a_key_is_lost` generates interleavings, and `write_that_loses_no_update_is_not_refused` covers the exceptions. The last four tests of `block_conflicts.rs` are expected failures.
