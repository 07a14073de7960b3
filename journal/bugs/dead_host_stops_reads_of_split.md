# An unrelated dead host stops the reads of a stalled split (open)

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** The object store fails from the put that records a split, and an unrelated host dies then. Reads of the splitting partition get 503
  until the store returns. Commit 17f6121 answered them.
- **Cause:** Since c6f86ba, a read waits until every host has replied to one `EndSplitReads`.
- **Tried:** No fix, since it was found too late for this build. The wait stays because it prevents [stale reads](mixed_split_serves_stale_reads.md), which are worse.
- **Left to try:** Collect each process's reply when it joins, and keep it by boot id, so that a split needs no reply from a host that has died since.
- **Test:** the case `dead_host_stops_reads_of_split`.
