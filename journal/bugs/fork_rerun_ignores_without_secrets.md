# A repeated fork ignored `--without-secrets`

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** It succeeded and kept the secrets.
- **Cause:** A complete fork skipped every step.
- **Fix:** The command fails if secrets remain. It does not delete them, since the cluster may be running with its own.
- **Test:** `a_backup_is_restored_beside_the_running_cluster`; the case `fork_rerun_ignores_without_secrets`.
