# A 0.3.0 host with a sealed log confirmed a backup

- **Found by:** a model that tested backups and had not written them.
- **Symptom:** A host of 0.3.0 was paused for 3 s while segment uploads failed. `cluster backup` then exited with 0, without a warning and without an
  acknowledged write.
- **Cause:** Such a host's lag comes from its metric samples, which name no log. After the seal, the gauge keeps its last value and then describes the
  process's next log. Only the boot id was compared.
- **Fix:** A sample counts only for the last log in the node's registration, which is read after the sample. A sample with unarchived commits also
  counts only if the lag has changed since the previous one.
- **Limit:** By the code, a sample still confirms wrongly if the log ends before the gauge, which is set every 250 ms, shows its first unarchived commit, the
  host cannot register another log, and the recovery is blocked. Such a host's samples equal an idle one's. This was not reproduced.
- **Cost:** The wait for a busy host of 0.3.0 is up to 2 s longer.
- **Test:** `a_sampled_lag_applies_only_to_the_latest_log_of_the_same_process`, `an_unchanged_gauge_with_unarchived_commits_gives_no_bound`.
