# `blockConcurrencyWhile` holds back its own call's timeout

- **Found by:** a model that tested the entity runtime and had not written the code.
- **Symptom:** A call that races its callback against a timer lasts as long as the callback. In 0.3.0 the timer won, and the changelog did not name the change.
- **Cause:** The fix of `block_admits_work_started_outside_callback` also defers the blocking call's timers.
- **Tried:** Admitting all one-shot timers of an `Entity`'s blocking call. That call's writes then ran inside the callback, which can overwrite them.
- **Fix:** Such a timer is admitted only if it and the callback can settle the same promise, which 51-dependent-promises.patch finds from the promises' reactions.
  That covers `Promise.race` and a race through `new Promise`, also with `Promise.all` or `Promise.allSettled` between the callback and the race. A `DurableObject` still defers the timer.
- **Test:** `timer_that_a_call_races_against_its_callback_fires_and_its_other_timers_wait`.
