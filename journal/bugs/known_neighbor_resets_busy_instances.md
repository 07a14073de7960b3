# One entity's long turn failed the calls of others

- **Found by:** a model that tested the JavaScript runtime and had not written it.
- **Symptom:** Calls that awaited in the isolate of a turn of 8 s, or of an endless loop, got 503.
- **Cause:** A busy instance waited only 2 s for its isolate, and an interrupt discards the isolate.
- **Fix:** It waits for `javascript.max_isolate_wait_ms`, 30 s by default. After an interrupt, the owner starts a client's call
  again if it has had no effect. Still open: calls that have written, and calls from entities, fail. Letting them go on was
  rejected, because the interrupted code can leave module-level variables inconsistent.
- **Test:** `busy_instances_wait_for_a_turn_within_the_cpu_limit` and
  `calls_without_an_effect_start_again_after_a_loop_in_their_isolate`; the case `known_neighbor_resets_busy_instances`.
