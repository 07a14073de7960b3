# New calls overtook those that had waited for a failover

- **Found by:** a model that wrote cases for the known issues.
- **Symptom:** At 200 calls a second, a few calls overtook up to 670 earlier ones, with or without keys. ff88c36 does the same, so
  [the probe](unkeyed_waiting_calls_are_reordered.md) did not cause it.
- **Cause:** One task resumes an entity's waiting calls. A call that arrived meanwhile used the new route at once.
- **Fix:** A client's new call queues behind the calls that have yet to be resumed. The case then had no inversion in 10 failovers.
- **Cost:** An atomic load per call, and a lock while any call is forwarded or waits for a route.
- **Still open:** The case `saturated_node_reorders_waiting_call`.
  At a load average of about 200, 3 keyed calls ran late in 57 failovers before the fix, and 2 in 57 after it, one of them by 19 positions.
  Probably a thread was descheduled before it read the request, or between two of the call's waits, when the call is not listed. Not tried: listing a call from
  its arrival until it is sent to the next owner.
- **Test:** `a_call_that_arrives_after_the_route_change_follows_the_due_calls`.
