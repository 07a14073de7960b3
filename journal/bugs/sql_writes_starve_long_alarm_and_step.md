# SQL writes kept restarting a long alarm or step

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** With one SQL write per second, an alarm or a step of 7 s on a shared instance never finished.
- **Cause:** Each write waited 5 s and then ended the instance, and these handlers start again without limit.
- **Fix:** A write waits for them for half of its timeout. A handler that a write has restarted anyway gets a grace period, which doubles at each restart. See [the options](../instance-endings.md#long-handlers).
- **Test:** `sql_write_does_not_restart_a_long_alarm_or_step`, `sql_write_is_refused_in_the_grace_period_of_a_restarted_alarm_or_step`
- **Cost:** Beside a handler that outlasts their timeout, writes get 503 until it finishes or its grace period ends.
