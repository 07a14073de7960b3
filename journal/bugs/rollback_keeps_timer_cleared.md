# A rollback left a timer cleared

- **Found by:** a model that tested the fixes of fields and blocks and had not written them.
- **Symptom:** A call cleared the expiry timer of an acknowledged hold and then failed with `not_applied`. The hold never expired.
- **Cause:** Only `restoreFields` restarted timers. It did not run if no field had changed, or if the cleared timer had been the instance's only work.
- **Fix:** A reversible turn restarts its cleared timers also without a changed field. Such a timer counts as work.
- **Limits:** A refusal of the log still resets an instance that has no other call, which ends all its timers.
- **Test:** `rollback_restarts_a_cleared_timer_without_other_changes_or_work`.
