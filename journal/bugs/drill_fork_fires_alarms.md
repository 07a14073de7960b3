# A drill repeated the original's external requests

- **Found by:** a model that tested forks and had not written it.
- **Symptom:** A fork with `--without-secrets` ran its due alarms at once, and its output did not say so.
- **Cause:** A cluster had no state in which scheduled work waits.
- **Fix:** Such a fork's configuration sets `host.suspends_scheduled_work`, and omits `tracing`. Any other fork says what will run.
- **Test:** `a_host_that_suspends_scheduled_work_keeps_its_messages_without_an_attempt`, `backups_and_forks_check_their_source_and_state_their_settings`.
