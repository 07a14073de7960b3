# A refused commit skipped the backoff of an alarm

- **Found by:** a model that tested the fixes of rollbacks and had not written them.
- **Symptom:** During a durable call, an alarm whose last commit was refused ran again at once, with `retryCount` 0.
- **Cause:** `update_resume_marker` discarded the attempts before the commit.
- **Fix:** The alarm is rescheduled only after the commit.
- **Test:** `refused_commit_of_an_alarm_keeps_its_backoff_during_a_durable_call`; the case `refused_alarm_commit_skips_backoff`.
