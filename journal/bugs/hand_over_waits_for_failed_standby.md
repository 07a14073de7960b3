# A hand-over waited for a standby that had just failed

- **Found by:** a model that listed it as a lead, and reproduced by the one that fixed it.
- **Symptom:** With one standby paused, a host's shutdown took 4.9 s instead of 1.3 s. Calls were served meanwhile.
- **Cause:** A move waits for the replies of all its successors, each with a timeout of 5 s.
- **Fix:** The wait for a successor ends when its log is closed.
- **Test:** `shutdown_does_not_wait_for_a_standby_that_has_just_failed`.
