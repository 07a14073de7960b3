# Another call's `OR ROLLBACK` ended a durable call

- **Found by:** a model that ran random programs on the runtime and had not written it.
- **Symptom:** A call woke a durable call of an `Entity`, and then ran a failing `INSERT OR ROLLBACK`, caught or not. The durable call and its retries got `application_error`. Version 0.3.0 did the same.
- **Cause:** The durable call resumed in the aborted transaction, where every statement throws, and an exception is a final result.
- **Fix:** The turn records which handler aborted its transaction. Another call that fails after that counts as cancelled by it, so it is resumed, and uses up no resumption.
- **Test:** `a_call_is_resumed_after_another_call_has_aborted_its_transaction`.
