# A method's first calls waited for the long turns of another method

- **Found by:** a model that ran the case `known_drain_of_overloaded_host_fails_calls`, whose control failed, with 0.3.0 too.
- **Symptom:** With 128 calls of 1 s queued on one worker, 15 of 16 first writes to other entities took over 3 s, or got 504 after their timeout of
  2 s. Later writes took under 0.2 s. The loop's CPU time was 0.9 to 1.6 s, so the case was right.
- **Cause:** The isolate pool wakes one waiter at a time. The woken entity's handler had its maximum of 17 long turns, so the scheduler did not run it,
  and a free isolate stayed unused until a long turn ended. A method that has never finished has the same priority there as the long one.
- **Fix:** A woken entity always gets a slice. If its handler is at the limit, it leaves the wait queue, which wakes the next waiter.
  Waking all waiters would cost a slice for each at every release.
- **Test:** `a_woken_entity_stops_waiting_if_its_handler_is_at_the_limit_of_long_turns`. The case passes unchanged.
