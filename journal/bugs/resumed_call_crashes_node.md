# Resuming a call at its deadline crashed the node

- **Found by:** `pindb chaos --scenario racing-recoverers --seed 7`, once, at a load average of about 400.
- **Symptom:** A node aborted during a failover with "MaybeDone polled after value taken". The history had no other violation.
- **Cause:** The task that resumes waiting calls took a reference to a call, whose own task then finished it on another thread. The first task polled it again.
- **Fix:** `resume_call` skips a finished call, under the lock that both tasks take.
- **Test:** `a_wakeup_does_not_poll_a_finished_call`.
