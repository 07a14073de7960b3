# A heap within its limit could get each successor killed

- **Found by:** a model that tested memory limits and had not written it.
- **Symptom:** Where other programs left a node 200 MiB, an alarm that allocated 220 MiB ended four of seven nodes. The test sent the kills itself.
- **Cause:** Heaps were checked only against the budget, and a kill names no entity.
- **Fix:** A heap of 16 MiB or more gets `overloaded` unless the machine and the cgroup [have the memory](../quarantine.md#kills-for-lack-of-memory). Under a limit that the node cannot read, like that test's, the second successor refuses the heap, since the first has recorded it.
- **Test:** `a_heap_within_its_limit_does_not_exhaust_the_free_memory`, with a simulated reading. `large_heap_is_refused_after_the_second_of_two_hosts_was_killed_beside_it` in tests/end_to_end/quarantine.rs.
- **Cost:** A read of the free memory for each 16 MiB by which a heap grows, at most one in 10 ms. For 10 minutes after a takeover, an instance that grows past 64 MiB waits for one update of a manifest.
