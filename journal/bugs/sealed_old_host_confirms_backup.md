# A 0.3.0 host with a sealed log confirmed a backup

- **Found by:** a model that tested backups and had not written them.
- **Symptom:** A host of 0.3.0 was paused for 3 s while segment uploads failed. `cluster backup` then exited with 0, without a warning and without an
  acknowledged write.
- **Cause:** Such a host's lag comes from its metric samples, which name no log. After the seal, the gauge keeps its last value and then describes the
  process's next log. Only the boot id was compared.
- **Fix:** A sample counts only for the last log in the node's registration, which is read after the sample. A sample with unarchived commits also
  counts only if the lag has changed since the previous one.
- **Second fix:** By the code, a sample still confirmed wrongly if the log ended before the gauge, which is set every 250 ms, showed its first unarchived
  commit, the host could not register another log, and the recovery was blocked. This was reproduced only with a scripted host. After the sample, the
  command now asks for an empty listing of entities, in which 0.3.0 names a partition only if a quorum confirms its log.
- **Cost:** The wait for a busy host of 0.3.0 is up to 2 s longer. If such a host gives away its last partition during the wait, the wait lasts until its timeout.
- **Test:** `a_sampled_lag_applies_only_to_the_latest_log_of_the_same_process`, `an_unchanged_gauge_with_unarchived_commits_gives_no_bound`,
  `idle_gauges_count_only_while_a_quorum_confirms_the_log`.
