# A call behind a promise chain ran inside a block

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A queue with `.catch().finally()` woke its second call after the `blockConcurrencyWhile` callback of the first had begun, and the callback overwrote its deposit.
- **Cause:** The callback waited only if a job of another handler was queued already.
- **Fix:** If a promise depends on the block's result, the callback first waits for an empty job queue, ahead of all transactions.
- **Limits:** A block whose result is ignored starts as early as before, because the code after it may rely on that.
- **Test:** `callback_starts_after_a_call_that_its_handler_wakes_and_before_its_own_transaction`.
