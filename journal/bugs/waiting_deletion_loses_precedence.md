# A deletion that had waited for receipts lost its precedence

- **Found by:** a model that reviewed the wait for receipts, and deleted blocked and looping entities on a local cluster.
- **Symptom:** The deletion of an entity that had ever received a message timed out after 8 s behind `blockConcurrencyWhile` or six queued endless loops. Without an inbox it took 0.1 and 1.2 s.
- **Cause:** After each wait the deletion continued as an ordinary job. Only a request that had not started could pass a blocked instance, or stop a long turn. The wait for the entity's own messages had the same fault.
- **Fix:** Both waits end in `Job::ResumeDeletion`, which has the request's precedence. The two deletions then took 0.06 and 2.1 s.
- **Limit:** A message that is still running after a commit has no receipt, so only a forced deletion ends it.
- **Test:** `a_deletion_that_has_waited_for_a_sender_stops_a_long_turn`, which fails with an ordinary job.
