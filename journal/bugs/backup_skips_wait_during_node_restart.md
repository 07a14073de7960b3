# A backup skipped its wait while nodes restarted

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** An export or a backup exited with 0, printed no warning, and lacked acknowledged writes.
- **Cause:** The command took the first reply of any coordinator. A starting node knows no other node, so it reported no lag.
- **Fix:** The command reads the owners' logs from the partition manifests. Each must be reported by its host without an earlier unarchived commit, or be closed. A log that was seen to lag and then went silent fails the command.
- **Test:** `a_reply_that_omits_a_log_does_not_end_the_wait`, `a_host_that_stops_with_unarchived_commits_fails_the_wait`; the case `backup_skips_wait_during_node_restart`.
