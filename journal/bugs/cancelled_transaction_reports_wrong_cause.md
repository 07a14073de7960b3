# A cancelled transaction reported the wrong cause

- **Found by:** a model that ran random concurrent programs on a cluster and had not written the runtime.
- **Symptom:** A `DurableObject`'s call failed with "the callback of storage.transaction() may await only storage operations", although its
  callback awaited nothing else.
- **Cause:** Inside the callback, a nested transaction woke other code of the same call and was rolled back. X3 then cancels the call, so the
  callback never finished, and the turn ended with an open savepoint. The failure and its outcome were right; only the message was wrong.
- **Fix:** If the open savepoint's handler was cancelled, the error names that cancellation, as an `Entity`'s already did.
- **Test:** `a_transaction_whose_call_is_cancelled_reports_the_cancellation`.
