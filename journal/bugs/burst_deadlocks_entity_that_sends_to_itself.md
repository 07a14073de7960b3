# A burst deadlocked an entity that sends to itself

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** Delivery stopped for good with 200,000 messages in the outbox, and none counted as failed.
- **Cause:** The limit refused the commit of the one message whose success would have shortened a backlog.
- **Fix:** A message is refused or delayed only if its receiver's backlog is fuller than its sender's. See [messages.md](../messages.md#cycles-at-the-limit).
- **Cost:** A delivery has one more number at protocol version 5. Below that, no message's method is refused for the backlog.
- **Test:** `a_burst_passes_through_any_cycle_of_full_backlogs`, with the mutation `RefuseFullerSenders`
