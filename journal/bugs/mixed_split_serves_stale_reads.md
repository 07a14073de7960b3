# A splitting host answered stale reads beside an earlier build of 0.4.0

- **Found by:** a model that tested the handover fixes and had not written them.
- **Symptom:** In 2 of 4 stalled splits, the host answered from the parent's state after the child's owner had acknowledged writes.
- **Cause:** That unreleased build announces protocol version 3, but claims a child without sending `EndSplitReads`.
- **Fix:** Once the split may be recorded, a read also waits until each host's process has replied to one `EndSplitReads`. The earlier build cannot decode it.
- **Cost:** One message to each host if a stalled split gets a read. Its reads wait if a host is unreachable then.
- **Undone:** The wait [stopped the reads while any host was dead](dead_host_stops_reads_of_split.md), in released configurations too. It is removed with its
  test, since no release announces version 3 without sending `EndSplitReads`.
