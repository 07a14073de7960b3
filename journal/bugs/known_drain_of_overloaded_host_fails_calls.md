# A drain failed short calls while it waited for long ones

- **Found by:** a model that reproduced an entry of the list of known bugs.
- **Symptom:** Small writes with a timeout of 2 s got `no_owner` while an overloaded host drained.
- **Cause:** A draining partition started no request until its last call had ended.
- **Fix:** While calls from before the drain run, it serves the handlers whose mean duration is under 500 ms. It then waits
  for those requests too, each for up to `host.partition_drain_timeout_ms`, so a move can take twice that long.
- **Still open:** After [the fix of its control](first_call_waits_behind_long_turns.md), the case passed 8 of 9 runs. In the ninth, beside
  several builds and an audit, the control made a third of its usual writes, and 14 of 1,583 writes during the drain got `no_owner`. That was not diagnosed.
- **Test:** `a_drain_serves_short_calls_while_it_waits_for_a_long_one` in crates/runtime/tests/runtime/handover.rs.
