# A backup hung if puts were denied

- **Found by:** a model that tested backups and forks and had not written them.
- **Symptom:** The command never ended.
- **Cause:** A manifest put was retried without a limit.
- **Fix:** A backup or fork fails after 40 retries. Nodes still retry until they know the outcome.
- **Test:** `a_backup_or_fork_fails_if_its_puts_keep_failing`; the case `backup_hangs_if_puts_are_denied`.
