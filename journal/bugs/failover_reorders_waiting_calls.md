# New calls overtook those that had waited for a failover

- **Found by:** a model that wrote cases for the known issues.
- **Symptom:** At 200 calls a second, a few calls overtook up to 670 earlier ones, with or without keys. ff88c36 does the same, so
  [the probe](unkeyed_waiting_calls_are_reordered.md) did not cause it.
- **Cause:** One task resumes an entity's waiting calls. A call that arrived meanwhile used the new route at once.
- **Fix:** A client's new call queues behind the calls that have yet to be resumed. The case then had no inversion in 10 failovers.
- **Cost:** An atomic load per call, and a lock while any call is forwarded or waits for a route.
- **A second cause:** At a load average of about 200, 3 keyed calls ran late in 57 failovers before that fix, and 2 in 57 after it, one of them by 19 positions. A call was not listed between two of
  its waits, so a thread that was descheduled there lost its position. A call is now listed from its arrival to its end, and `a_call_keeps_its_position_while_its_thread_is_between_two_waits` stalls a thread there.
  A thread that is descheduled before it reads a request changes the order of arrival, which no node can know.
- **Test:** `a_call_that_arrives_after_the_route_change_follows_the_due_calls`.
