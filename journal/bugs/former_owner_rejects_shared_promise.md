# A former owner left a rejected promise in a shared isolate

- **Found by:** a model that tested moves and had not written their fixes.
- **Symptom:** During a stalled split, read-only calls got 422, "the code that would have settled this promise was cancelled". So did later writes of other entities.
- **Cause:** A former owner [aborts a constructor's turn](former_owner_repeats_constructor_effects.md) that calls an entity. The call's promise stayed rejected in a
  module-level variable, in an isolate that served partitions use too.
- **Fix:** A former owner runs no JavaScript. Discarding the isolate would reset its other busy instances, and separate isolates would still share the promise among reads.
- **Cost:** Read-only calls of JavaScript [wait for the next owner](store_outage_during_move_stops_writes.md), as in 0.3.0. SQL reads are still answered.
- **Test:** `a_former_owner_leaves_no_rejected_promise_in_a_module_variable`.
