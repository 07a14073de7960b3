# The simulation took a recovered commit for one that was not durable

- **Found by:** seed 400968 of `pindb-simulation --runtime`, one of 1,000.
- **Symptom:** "R1: an output has left Entity/14 before sequence 6 was durable".
- **Cause:** The checker was wrong. A second process with the owner's id had recovered and closed the log, which archived that commit. The superseded process read it
  from the archive, and released the commit's entity call. The checker knew only of confirmations, and of the archive's state when a new owner opened a partition.
- **Fix:** It also accepts a sequence that an open partition's archived state has reached.
- **Test:** `an_output_may_follow_a_commit_that_a_recovery_has_archived`.
