# A stalled fork closed running logs

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** A fork that continued after its rerun lost the new cluster's writes.
- **Cause:** It checked the identity once.
- **Fix:** It uses the [fence of backups](stalled_backup_overwrites_cluster.md). Deletes cannot be conditional, so one that stalls between its check and its request can still remove a node's registration, but no data.
- **Test:** `a_superseded_backup_or_fork_changes_nothing`; the case `stalled_fork_closes_running_logs`.
