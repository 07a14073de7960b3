# The timers of rolled-back calls exhaust their entity

- **Found by:** a model that tested instances and had not written it.
- **Symptom:** After 10,000 refusals that had each started a timer, no call could start an operation for a minute.
- **Cause:** The end of an instance per call only marked its handler as cancelled.
- **Fix:** It also ends the handler's operations, as the end of a shared instance does. Committed requests go on.
- **Test:** `operations_of_rolled_back_calls_do_not_count_against_later_calls`.
