# Other calls' resets made a durable call end half done

- **Found by:** the simulation.
- **Symptom:** After 20 resets by another method's endless loop, the call was abandoned.
- **Cause:** Every run that ended with a reset counted as a resumption.
- **Fix:** Each operation records the call whose event began its chain of turns. A reset counts only for that call, and for a run that may have sent it. Resets for a deploy, a neighbor or another call's timeout do not count. The exemption is in memory, so a failover still counts. The simulation again requires that every durable call finishes.
- **Test:** `resets_by_other_calls_do_not_count_as_resumptions`; the case `known_durable_call_abandoned_by_other_calls`.
