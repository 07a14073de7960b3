# A backup was complete despite the archive's lag

- **Found by:** a model that tested backups and exports and had not written them.
- **Symptom:** During an outage of puts, a backup succeeded without a write from 45 s earlier.
- **Cause:** In the bucket, a lagging log looks like an idle one.
- **Fix:** The command asks the hosts for their lag, and waits until it is below the time since the command began, or fails. That costs up to one segment interval. Hosts that cannot be asked cause a warning, since the command must work without a cluster.
- **Test:** `an_export_and_a_backup_wait_for_acknowledged_writes`; the case `known_backup_complete_despite_archive_lag`.
