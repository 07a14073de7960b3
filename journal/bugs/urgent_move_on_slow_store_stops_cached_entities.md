# An exhausted host moved its partitions while the object store was slow

- **Found by:** a model that checked its record of clients' requests and had not written the code.
- **Symptom:** With the store at 2 s, a busy host that answered within milliseconds moved partitions, whose writes then failed for 8 s.
- **Cause:** Urgent moves were never postponed. Other moves were judged by their round of preparation alone, which needs no request if the log is idle.
- **Fix:** Both are postponed if four times the latency of the store's probe is 2 s. The time of a concurrent quorum round is subtracted, since an exhausted host is late for every reply. The minute's limit starts again after a minute without a postponement.
- **Test:** `saturated_or_exhausted_host_keeps_its_partitions_while_the_store_is_slow` in testing/fleet-simulation/tests/scenarios/saturation.rs.
- **Cost:** One quorum round for each round of moves. While the store takes 500 ms or more, an exhausted host is relieved up to a minute later.
