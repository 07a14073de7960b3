# A deletion during a backup discarded a due timer

- **Found by:** a model that tested backups and had not written them.
- **Symptom:** A timer that came due during a backup's pause never ran if its sender was deleted before the pause ended.
- **Cause:** The deletion waited only for queued messages, and a paused dispatcher queues no timer.
- **Fix:** It also waits for the delayed and postponed timers that were due at its start. Later ones do not count, so a timer that repeats or fails cannot prolong the wait.
- **Test:** `a_deletion_waits_for_the_timers_that_have_come_due_during_a_pause`.
