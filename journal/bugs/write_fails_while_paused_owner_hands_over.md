# A write without a key fails while a paused owner hands its partitions over

- **Found by:** the scenario `slow-machines`.
- **Symptom:** One of 19,817 calls got `no_owner` with `unknown` after 320 ms. It was [not reproduced](../chaos.md#a-failed-call-in-slow-machines).
- **Cause:** Probably this: the forwarding node awaited the reply for only 300 ms after any change of the owner, and the former owner was paused for longer.
- **Fix:** It waits up to 2.1 s while the former owner runs and its log is open. A failover has closed that log, so its error comes as early as before.
- **Test:** `a_former_owner_gets_more_time_while_it_runs`.
