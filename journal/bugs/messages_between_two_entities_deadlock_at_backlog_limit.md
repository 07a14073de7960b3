# Two entities that answer each other deadlocked at the backlog limit

- **Found by:** a model that tested messages and had not written them.
- **Symptom:** Both backlogs stayed at twice the limit, and no transfer completed.
- **Cause:** The limit refused the commit of the one message whose success would have shortened a backlog.
- **Fix:** A message is refused or delayed only if its receiver's backlog is fuller than its sender's. See [messages.md](../messages.md#cycles-at-the-limit).
- **Cost:** A delivery has one more number at protocol version 5. Below that, no message's method is refused for the backlog.
- **Test:** `a_burst_passes_through_any_cycle_of_full_backlogs`, with the mutation `RefuseFullerSenders`
