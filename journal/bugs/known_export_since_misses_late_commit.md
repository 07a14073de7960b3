# A series of exports missed a late commit

- **Found by:** a model that tested backups and exports and had not written them.
- **Symptom:** A commit that was archived after one export was older than the next one's `--since`.
- **Cause:** In the bucket, a lagging log looks like an idle one.
- **Fix:** The command asks the hosts for their lag, and waits until it is below the time since the command began, or fails. That costs up to one segment interval. Hosts that cannot be asked cause a warning, since the command must work without a cluster.
- **Test:** `an_export_and_a_backup_wait_for_acknowledged_writes`; the case `known_export_since_misses_late_commit`.
