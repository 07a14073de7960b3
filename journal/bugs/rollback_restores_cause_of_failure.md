# A rollback restored the cause of its failure (fixed in part)

- **Found by:** a model that reviewed the restoration of fields and had not written it.
- **Symptom:** On an instance with an interval, a stale id counter, a discarded cache or an alarm's invalid batch came back after each failure. Every later attempt failed too, and reads returned the stale cache. In 0.3.0 one attempt fails.
- **Cause:** The rollback restored the fields that had caused the failure, and a busy instance is never dropped.
- **Fix:** Fields are restored only if a call outside the turn is unanswered, or after a temporary refusal of the log, which no field causes. Otherwise the instance is reset.
- **Costs:** The reset stops timers and background work, and later events [wait for it](../../docs/runtime.md#fields-after-a-rollback). That includes a callback that background work awaits.
- **Open:** All three remain while another call, such as a long poll, is unanswered. A reset at the second restoration in a row would fail that call, against X3 and `rollback_of_a_first_turn_restores_primitive_fields_and_keeps_the_waiting_calls`, so it was not built.
- **Test:** `rollback_without_a_waiting_call_does_not_restore_the_cause_of_the_failure`. The cases `long_poll_keeps_invalidated_cache`, `long_poll_keeps_stale_id_counter` and `long_poll_keeps_failing_batch` are expected failures.
