# An unrelated dead host stops the reads of a stalled split

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** The object store fails from the put that records a split, and an unrelated host dies then. Reads of the splitting partition get 503
  until the store returns. Commit 17f6121 answered them.
- **Cause:** Since c6f86ba, a read waits until every host has replied to one `EndSplitReads`.
- **Fix:** That wait is removed. It [detected only builds](mixed_split_serves_stale_reads.md) that announce protocol version 3 without `EndSplitReads`, and none was
  released. Beside 0.2.0 or 0.3.0, a splitting host answers no read. Every host of 0.4.0 ends those reads before it claims a child.
- **Rejected:** Collecting the replies before each split, or when a process joins, would connect every host to every other one.
- **Cost:** A cluster that includes a development build from before aa394016 is no longer protected.
- **Test:** `splitting_host_answers_reads_without_another_host_until_a_child_is_claimed`. The case `dead_host_stops_reads_of_split` passed and is deleted.
