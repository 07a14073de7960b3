# A relay whose volume was rolled back voted as intact

- **Found by:** a model that tested the log and its recovery and had not written it.
- **Symptom:** As the third relay loss, a snapshot of any age within the relay's run silently dropped acknowledged writes.
- **Cause:** All evidence of the relay's progress was on the volume itself.
- **Fix:** Partial. After each minute with writes, a relay puts its run's count of synced frames into `recovery/relays/<node id>`. A disk that
  records fewer counts as a [copy](known_old_relay_disk_loses_write.md). The count is durable on the disk before it is published, so a current
  disk is never refused. It costs a GET and a PUT per busy relay and minute; at 5 s, five relays alone would make 4.8 PUTs per 1,000 writes
  at 208 writes/s, against a target of 2. On a local cluster, a snapshot from 62 s before the crash lost a write before, and now blocks the recovery.
- **Why the rest has no fix:** Take two histories. In the first, relays A, B and C acknowledge a write that reaches no other machine. Then
  the owner, A and B are destroyed, and C is rolled back to an image from just before the write. In the second, C loses power at the instant
  of that image, the write is never acknowledged, and the same three machines are destroyed. The bucket and every surviving disk and process are
  identical in both. P1 requires the second to recover without an operator, so the first does too. Only a fourth machine that learns of each write before
  its acknowledgement could tell them apart. That is a write quorum of four, or a put for each commit.
- **Rejected, by argument:** A missing exit record also follows a power loss, or the kill of a container. File change times are part of a
  real snapshot, and `chown` changes them. A record in the machine's memory does not survive the reboot that a rollback usually needs.
  A tail that ends before the archived index is also what a slow relay has.
- **Test:** `only_a_disk_that_lacks_published_frames_counts_as_a_copy` in crates/relay, and
  `a_snapshot_that_precedes_the_published_progress_counts_as_the_third_loss` in crates/replication. The case `relay_snapshot_loses_write`
  was the first history above.
- **Later:** [Both histories now wait for an operator](../restarted-relays.md).
