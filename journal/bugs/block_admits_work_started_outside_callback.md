# `blockConcurrencyWhile` admitted operations of other code

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A call that resumed in the turn in which the block began ran inside the callback, and its write was overwritten.
- **Cause:** The runtime admitted every operation that had started after the block.
- **Fix:** Each turn ends by excluding the operations whose async context has no unfinished callback. Jobs from other entities' turns wait likewise. Cost: a callback that awaits such an operation of another call now resets the instance, as one that awaits an earlier operation does.
- **Test:** `event_block_defers_the_operations_of_code_outside_its_callback`; the case `block_admits_work_started_outside_callback`.
