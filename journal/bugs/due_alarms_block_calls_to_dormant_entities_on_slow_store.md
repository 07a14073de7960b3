# Due alarms blocked first calls on a slow store

- **Found by:** a model that tested dormant entities and had not written it.
- **Symptom:** 20 s after 4,000 alarms had become due, the only call of a host got 504.
- **Cause:** Up to 100 alarms a second joined the calls' queue of restores, whatever its rate.
- **Fix:** Alarms and message timers hold at most half of a partition's [restore permits](../restore-queue.md), and wait in a queue of their own. A call promotes its entity's restore.
- **Test:** `calls_do_not_wait_for_a_backlog_of_alarms` in crates/runtime/tests/runtime/restore_queue.rs.
- **Cost:** A backlog of alarms is restored 16 at a time instead of 32.
