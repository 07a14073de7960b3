# SQL writes kept restarting a long alarm or step

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** With one SQL write per second, an alarm or a step of 7 s on a shared instance never finished.
- **Cause:** Each write waited 5 s and then ended the instance, and these handlers start again without limit.
- **Fix:** A write waits for them for half of its timeout. Refusing the write instead would lock SQL out for as long as a step polls for it.
- **Test:** `sql_write_does_not_restart_a_long_alarm_or_step`
- **Cost:** The write and the requests behind it wait up to 15 s by default. A longer handler still needs a longer timeout of the write.
