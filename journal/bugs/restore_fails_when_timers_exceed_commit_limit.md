# A restore failed if the timers exceeded the commit limit

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** With 150 MB of timers, a restore or a replacing import got `too_large`.
- **Cause:** The outbox was copied into the replacement in one transaction.
- **Fix:** The copy commits in steps.
- **Test:** `a_restore_keeps_more_timers_than_one_commit_can_have`
