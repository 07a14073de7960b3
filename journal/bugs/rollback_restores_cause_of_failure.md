# A rollback restored the cause of its failure (fixed in part)

- **Found by:** a model that reviewed the restoration of fields and had not written it.
- **Symptom:** On an instance with an interval, a stale id counter, a discarded cache or an alarm's invalid batch came back after each failure. Every later attempt failed too, and reads returned the stale cache. In 0.3.0 one attempt fails.
- **Cause:** The rollback restored the fields that had caused the failure, and a busy instance is never dropped.
- **Fix:** Fields are restored only if a call outside the turn is unanswered, or after a temporary refusal of the log, which no field causes. Otherwise the instance is reset.
- **Costs:** The reset stops timers and background work, and later events wait for it. That includes a callback that background work awaits.
- **Second fix:** All three remained beside a long poll. Restored fields now also lead to a new instance if a SQL request has committed during the instance's life, or if [one handler keeps failing](../field-snapshots.md#restored-causes). That reset fails long polls, against X3.
- **Open:** If the entity's own code has caused the failure, a method fails four times and for 10 s.
- **Test:** `rollback_without_a_waiting_call_does_not_restore_the_cause_of_the_failure`, `rollback_does_not_restore_fields_from_before_an_sql_request`, `second_failure_of_an_alarm_does_not_restore_its_batch` and those of `repeated_failures.rs`. The cases `long_poll_keeps_invalidated_cache`, `long_poll_keeps_stale_id_counter` and `long_poll_keeps_failing_batch` passed and were deleted. The expected failure is `first_retry_beside_a_waiting_call_does_not_meet_the_cause_of_the_failure`.
