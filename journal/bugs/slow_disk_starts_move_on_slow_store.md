# A slow disk started a move while the object store was slow

- **Found by:** a model that listed it as a lead, and reproduced by the one that fixed it.
- **Symptom:** With syncs of 300 ms on one node and the object store at 1, 2 or 3 s, calls to that node's entities waited 4, 9 or 14 s.
- **Cause:** Two reports of a slow relay disk put its host on probation, although a host's commits do not wait for its own disk. A move takes four requests to the store.
- **Fix:** Those reports start a probation only while a probe of the store takes under 0.5 s.
- **Test:** `host_with_a_slow_disk_keeps_its_partitions_while_the_store_is_slow`.
