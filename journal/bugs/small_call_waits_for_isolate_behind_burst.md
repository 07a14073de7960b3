# A small call waited for an isolate behind another method's burst

- **Found by:** a model that ran the case `known_drain_of_overloaded_host_fails_calls` on two cores beside busy loops.
- **Symptom:** After the drain of an overloaded host, small writes waited 1 s or more in their new owners' queues, and got 429, 503 or 504. The same burst without a drain failed in 4 of 5 runs, so the move only delivers it.
- **Cause:** Each long turn keeps an isolate, and isolates are created one at a time. Waiters got them in order of arrival, so a small write waited for the whole burst.
- **Fix:** Waiters of one priority alternate between handlers. Beside 32 busy loops the case passed in 5 of 5 runs. Before, it passed in 1 of 5, and its control got 429 in the others.
  At a load average of about 170 it still failed in 4 of 4 runs, twice in its control. A method that has never finished a turn still waits behind all that have.
- **Test:** `a_waiter_does_not_wait_for_the_burst_of_another_handler` in crates/javascript/src/pool/table.rs.
