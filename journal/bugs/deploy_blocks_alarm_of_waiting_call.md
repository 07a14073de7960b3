# A deploy or a move held back the alarm that a call awaited

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A call awaited a flush by `alarm()`, due in 1.5 s. A deploy stopped the entity for 21 s and failed the call. A planned move failed it too.
- **Cause:** An alarm was new work, which waited for the call to end.
- **Fix:** The first alarm after a handler's start runs on the old code, and in a draining partition. Later alarms wait, so a repeating one cannot prolong the wait.
- **Cost:** That alarm runs on the old code also if no handler awaits it. A handler that awaits a second alarm, or whose entity has durable calls, still ends at the timeout.
- **Test:** `a_call_that_awaits_the_alarm_finishes`.
