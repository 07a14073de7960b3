# A planned move ended a running call after 5 s (partly open)

- **Found by:** a model that compared the documents with the promises.
- **Symptom:** A call that waited for 30 s between two writes got 503 with the outcome `unknown` when its entity was pinned elsewhere. Only its first write was committed.
- **Cause:** A move waited only for `host.partition_drain_timeout_ms`.
- **Fix:** A move or split outside a shutdown first waits for the calls that the next owner could not repeat, and for transfers that make progress. The partition
  serves every request meanwhile. Each attempt lasts for at most 5 s, so the host's other decisions go on. After three rounds of waiting the drain starts
  regardless, and gives such calls three drain timeouts. A node that is undrained meanwhile keeps the partition.
- **Rejected:**
  - A longer drain timeout would make alarms, WebSockets and slow methods of every other entity in the partition wait for the longest call.
  - Cancelling a drain that has timed out would lose the WebSocket close events that it has dropped.
- **Cost:** A move can take as long as three calls in a row, so `pindb node drain` now waits for 300 s instead of 60 s. Under overlapping long calls, the final
  drain holds back slow methods, alarms and WebSockets for up to 15 s instead of 5 s. Each call that outlasts its first turn takes a lock twice.
- **Still open:** A shutdown ends a call after 5 s, and a deploy after 20 s. A move still ends a call of over 15 s that starts just before its drain, which
  is certain if such calls always overlap. It also rolls back an interactive transaction after 5 s.
- **Test:** `a_drain_waits_for_a_call_that_outlasts_the_drain_timeout` in tests/handover.rs, and the last four tests of crates/runtime/tests/runtime/handover.rs.
  The case `planned_move_ends_long_call` passed and is deleted. `shutdown_ends_long_call` shows a part that is open.
