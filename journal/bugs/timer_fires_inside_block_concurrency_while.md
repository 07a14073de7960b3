# Another call's timer fired inside `blockConcurrencyWhile`

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** An acknowledged write was overwritten by a callback that used a timer.
- **Cause:** Each timer completion fired the instance's earliest timer, whichever code had started it.
- **Fix:** While events are blocked, a completion fires the earliest timer of an unfinished callback. Firing only its own timer would break the order of timers.
- **Test:** `event_block_defers_the_operations_of_code_outside_its_callback`; the case `timer_fires_inside_block_concurrency_while`.
