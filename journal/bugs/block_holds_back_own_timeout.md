# `blockConcurrencyWhile` holds back its own call's timeout

- **Found by:** a model that tested the entity runtime and had not written the code.
- **Symptom:** A call that races its callback against a timer lasts as long as the callback. In 0.3.0 the timer won, and the changelog did not name the change.
- **Cause:** The fix of `block_admits_work_started_outside_callback` also defers the blocking call's timers.
- **Fix:** The changelog has the upgrade step. Admitting only the one-shot timers of an `Entity`'s blocking call was tried: that call's writes then ran
  inside the callback, which can overwrite them, and the test below failed. The manual of 0.3.0 says that all other events are held back.
- **Test:** `event_block_defers_the_operations_of_code_outside_its_callback` requires the deferral. The expected-failure case is
  `block_holds_back_own_timeout`.
