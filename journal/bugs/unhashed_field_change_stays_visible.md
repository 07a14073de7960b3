# Changes without a hash stayed visible

- **Found by:** the model that fixed `failed_call_keeps_changed_field`.
- **Symptom:** Later calls read a failed call's change if it was made on an idle instance, preceded a write that failed before its execution, or resolved an awaited promise.
  Calls from entities also reached an instance that was waiting for its reset.
- **Cause:** The first three left no trace in the hashes. The last was the fix of `rollback_deadlocks_callback`.
- **Tried:** Counting every turn without a hash as a change failed waiting calls in programs that change no field.
- **Fix:** [Every turn has a hash from before its code](../field-snapshots.md), which covers all promises. Invalid SQL, bindings, values and alarm times count as failed writes.
  No new call reaches stale fields.
- **Costs:** A call cycle through stale fields fails after 5 s. If the fields have no hash, a failed write that fails its call resets a busy instance.
- **Test:** `later_call_reads_no_change_that_a_failed_call_made_on_an_idle_or_large_instance`, `later_call_reads_no_change_from_an_earlier_turn_or_from_before_a_failed_write`,
  `rollback_makes_an_awaited_promise_pending_again` and `call_from_an_entity_does_not_read_stale_fields_while_the_instance_awaits_an_entity_call`.
