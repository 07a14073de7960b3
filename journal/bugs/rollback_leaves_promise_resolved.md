# A rolled-back turn left a promise resolved

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** A failed payment had resolved the promise in a field, and a later call shipped the order.
- **Cause:** The hash did not tell a pending promise from one with the result `undefined`.
- **Fix:** It covers the state of a promise that no code has awaited.
- **Later:** [unhashed_field_change_stays_visible](unhashed_field_change_stays_visible.md) covers a promise that code has already awaited.
- **Costs:** The first `await` of a settled promise in a field counts as a change.
- **Test:** `later_call_does_not_read_a_promise_that_a_rolled_back_turn_has_resolved`.
