# A fork acted with production's secrets

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** Its alarms repeated a charge.
- **Cause:** Secrets were kept by default.
- **Fix:** A copy with secrets needs `--with-secrets` or `--without-secrets`. Dropping them by default would break a real recovery.
- **Test:** `a_backup_is_restored_beside_the_running_cluster`; the case `known_fork_acts_with_production_secrets`.
