# A timer of a rolled-back turn confirmed its writes

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A flush inserted an entry, replied with `setTimeout(entry.resolve)`, and threw for the next entry. The first call got 200 without its row (JS1, X3).
- **Cause:** A timer whose callback is a resolve function fires also for a cancelled handler, because other calls may share that handler's delay.
- **Fix:** A rollback of a turn or savepoint marks the timers that it has started with the resolve function of an earlier promise. Such a timer gives its promise
  a [guard](late_await_confirms_rolled_back_write.md) before it fires, so the waiting calls are cancelled at the timer's due time. A timer from an earlier turn, or one
  that resolves a promise of its own turn, as `scheduler.wait` does, is unchanged.
- **Rejected:** Discarding the timer rejects the promise only if nothing else holds a resolving function. Otherwise the calls wait until their deadline.
- **Limit:** A promise that a cancelled handler has created gets no guard, since it may be a lock that `setTimeout(release)` releases.
- **Cost:** A limiter that admits its next waiter with `setTimeout(waiter)` looks the same, so that waiter is cancelled while it holds the lock (`guard_cancels_next_lock_holder`, by a model
  that had not written the fix). The silent loss was worse, so the fix stays. `waiter_that_a_timer_of_a_rolled_back_call_admits_goes_on` is an expected failure.
- **Test:** `timer_of_rolled_back_code_does_not_confirm_a_write`, `own_lock_cache_and_delay_of_a_rolled_back_call_stay_usable`.
