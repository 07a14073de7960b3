# A deploy or a move held back the alarm that a call awaited

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call awaited a flush by `alarm()`, due in 1.5 s. A deploy stopped the entity for 21 s and failed the call. A planned move failed it too.
- **Cause:** An alarm was new work, which waited for the call to end.
- **Fix:** If the instance has no operation, the first alarm after a call's start runs on the old code, and in a draining partition. Later alarms wait, so a repeating one cannot prolong the wait.
- **First attempt:** 98143dc3 admitted that alarm beside any handler. A model that had not written it found that a long alarm then delayed the deploy (`imminent_alarm_delays_deploy`),
  and that an alarm ran on a retired, half-initialized instance (`alarm_runs_on_retired_instance`).
- **Limit:** The call still ends at the timeout if it awaits a second alarm, or if the instance has a timer, a request or durable calls.
- **Test:** `a_call_that_awaits_the_alarm_finishes`, `an_alarm_waits_for_the_new_code_beside_a_call_with_a_timer`.
- **Not done:** The same wait for a WebSocket handler, which 851fe64f undid. The runtime cannot tell a handler that awaits the alarm from one that awaits its socket's next message, which the wait holds back.
