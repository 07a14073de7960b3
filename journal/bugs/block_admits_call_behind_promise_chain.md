# A call behind a promise chain runs inside a block (open)

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A queue with `.catch().finally()` woke its second call after the `blockConcurrencyWhile` callback of the first had begun, and the callback overwrote its deposit.
- **Cause:** As for [a call of the same turn](block_admits_call_of_same_turn.md).
- **Tried:** If a promise depended on the block's result, the callback first waited for an empty job queue. That was undone with the other fix.
- **Test:** `callback_starts_after_a_call_that_its_handler_wakes_and_before_its_own_transaction`, an expected failure.
